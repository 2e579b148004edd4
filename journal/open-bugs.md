# Faults that were seen and never traced

The [known issues](../docs/known-issues.md) are the one list of open bugs. This page has what was seen but has no known trigger, and the gaps in the tests.
What cannot be helped is a limit, and [its tests are listed apart](wrong-answers.md).

## Seen before, and not shown by a test

None of these has been mended, so none is taken to be gone. [A seed plays another run in each build](failing-seeds.md), so a test that was pinned to one would soon fail for no reason.

| what was seen | tried since, in the simulator unless it says otherwise |
| --- | --- |
| In `LiveShort/LiveLipSync`, the free camera at the far twins was 749 samples from its sound, where 720 are allowed | In 20 more live runs it was 71 to 561 out. The near one was always within 50, so the cause may be that sender or its start |
| [Two repeats](independent-check.md#after-the-last-mends) with one router 400 ms slow | 24 seeds were clean |
| A first replica [lacks 5 to 7 frames](standby.md#what-it-does-not-do) after one of three hubs slows by 400 ms | 120 runs had no repeat. In 80 more, no replica in a healthy hub lacked a frame |
| [A repeat after a router's restart, and a skipped frame](match-test.md) while the other twin stalled | Not tried: it took hours on 48 machines |
| [A skipped frame](bug-drills-stall-each-other.md) after a router's restart, in `LiveDrill.BadRouters` | 12 live runs were clean |
| [Both gateways left out one frame of a free sound](bug-uneven-sound-starts-late.md), at 12 frames a second on a very busy machine | Seen in 2 of 24 live runs. Not traced |
| [One frame that neither twin receiver sent](independent-check.md#records-of-the-testers-own), as two routers came back from a power cut | Not tried |
| Routers [did not vote for 20 s](independent-check.md) on a machine with a load of 370 | Not tried |
| Repeats as the quickest path fails at the least delay | 60 seeds at 80 ms were clean |
| A repeat with a replica dead and 1% loss in runs of 30 | Seeds 1 to 200 of `loss-in-runs` [passed](failing-seeds.md#sweeps-for-300), with no mend. At `5adae3b4` seed 26 fails: one of the eight pictures that try the standby never came |
| Cold cuts of 227 and 238 ms, in `cold-cuts` 37 at 20 Mbit/s | Not tried. One of 464 ms was [traced to a burst](failing-seeds.md#sweeps-for-300) |
| `congested` [clears under a queue that never drains](queues-that-stand.md) | It stood for 44 s in eight scenes with the routers' ports limited |
| In `768-flows` on a quiet host, one camera lost 37 to 240 frames from the drill's start | [Seen three times](what-the-bug-round-cost.md), two of them in 4.0.0. Not traced |
| In `kestrel`, one frame was never handed on, and no stall excused it | [Seen once](what-the-bug-round-cost.md). Not traced |
| `schedule_forked` that does not clear, after four empty disks and three orders: `framelock simulate changes --seed 7103198` | Not traced |
| Under load and faults, six kills or power cuts had no incident, and one frame of sound was missing | Seen in eleven live runs. Not traced |
| 14 frames were lost after a forced move, under load and faults | Seen once. It may be [the move beside a dead router](bug-a-move-with-a-dead-router.md) |
| `as_run_copying` stayed at 1 after a forced move, while an old router that was still in the file was off | Seen once, live. Not traced |
| Advice of 302 ms where 112 is right | One seed of 36 still has it: `--gtest_random_seed=21` on `LeastDelay.TheAdviceAllowsForPathsThatFailTogether` |

## What the tests cannot see

- `PowerCut.*` tears saves and drops unsynced writes, but only on a model of a disk, and not for `incidents.db` or a migration.
- The [independent check](independent-check.md) has no wrong clock, slow or full disk, data flow or free-running sound.
- That check gained excuses after it had failed: stops of 5 to 10 ms, sound that is 17 ms late, three for cold cuts, and no answer to a token that ends. [Each has its reason](bug-tests-that-were-eased.md#excuses-that-stay). Only its full run checks the median of cold cuts.
- The drills' judge excuses carried cameras under any `limit` on a hub's only router, and some fallbacks. Under two faults, other than a dark camera, it counts a gap from both twins as a repeat.
- `DISABLED_LiveFull` is off, `LiveIndependent` can end as skipped, and some tests of congestion [fail on other seeds](failing-seeds.md).
- `768-flows` at 25 Mbit/s, `every-camera` and `ten-times` [fail on 32 cores](earlier-figures.md).

## Read in the code, and not run

- An era that fails to start, and needs a second order, [should leave the log in doubt](bug-one-order-began-two-eras.md).
- Two `reload`s that are sent straight to one restarting node may merge, so that one gets no answer.
- NMOS requests that overlap at two twins may be made in either order.

## Seen while 6.0.0 was checked

None of these is traced, or has a test.

- In one of four runs under load and faults, 4 of 154,681 frames of sound were damaged at a lone receiver. It did not recur, and 5.0.0 was not compared.
- A simulated drill with two faults lost 4 frames in one seed of five, where 5.0.0 lost none, after paths came to be chosen by media's own times.
- `Lines.APolicerBelowTheUsualRateGetsFewerBytes` holds on its own seed. 6 of 16 other seeds exceed its limit.
- `tests/setup/upgrade_from.py` with 5.0.0 as the old program timed out at "each router refuses", on a busy machine. Four upgrades by hand kept everything.
- The control of `removed_level_stops_before_its_frame` stopped 11 and 17 frames early in 2 of 6 runs on a busy machine.

## Seen or read since 6.0.0, with no row or test

| what | from |
| --- | --- |
| One power cut under long rundowns stayed dark for 5.1 s. Commit dd33e898 has a guess at its cause, and is in the history alone. | the mending of large shows |
| `srt_camera_loses_sound_at_each_gap_in_its_picture --once` failed twice on a loaded machine. | the mending of the lease |
| `token add` at a blank desk, or in a folder with a stale note, can give a token that is dead at once. | the mending of versions |
| A gateway whose disk is full blocks a forced move that needs its promise. The refusal names it. | the test of the lease |
| A replica that was cut off from its receivers cost one output 15 frames, once in three tries, amid stalls. | the record under load |
| A desk's power cut left no incident. Tally lamps were wrong in nine checks on one core. | the record under load |
| GStreamer got no sound from a hand-off of 10 channels, and nothing from a JPEG one. The pipeline may be at fault. | the test of hand-offs |
| An orderly stop on a slow disk should lose a recorder's queue. It was only read. | the test of hand-offs |
| `join` once refused a machine whose copy of the file was broken. A node that missed `--new-key` once stayed behind, with no alarm that names the key. | the test of the operator's tools |
| A command-line take over TLS from about 120 ms away should always be too late. A certificate that is renewed with unchanged file times is never read. Both were only read. | the test of the operator's tools |
| An older backup may bring back a still that was replaced. Lone cues of a stray are never told to a new twin. Both were only read. | the test of versions and senders |
| Incidents may be called `complete` too soon after a restart, when two keepers with empty disks have read only each other. A keeper also sends its first page before it has loaded its disk. Both were only read, in `FactSync::take` and `Historian::follow`. `LiveConsole.Engineer` now waits through this, and should assert that a complete answer is whole once it is mended. | the tracing of `LiveConsole.Engineer` |
