# What a stall of the host may excuse

## The problem

CI failed two runs in four, on tests that a stalling host can fail. Drills measured stalls, but let them excuse only frames:
`LostHubs` once failed on a cut of 513 ms amid 122 stalls, and another drill on answers that a slow disk had probably held up.
Other live tests measured nothing. An [earlier try](bug-sleeping-cores.md) at `LiveLipSync` had failed for a cause that was not traced.

## Which tests a stall can fail

A script stopped every process of a test with `SIGSTOP`, the test's own too, as a host stops a virtual machine.

| tests | stops | result |
| --- | --- | --- |
| `LiveLipSync` | 60 ms every 2.5 s | failed 3 of 3 |
| `LivePictures`, `LiveTwinGateways` | 80 ms every 2.5 s | each failed its one run |
| `LiveNamespaces` | 80 ms every 1.5 s | failed its one run, since the very frame of a cut was skipped |
| 26 others of `interop` | 60 ms every 0.7 s, twice, and 150 ms every second | passed |
| `LiveNmos`, `LiveUp`, `LiveRehearsal`, `LiveSecrets`, `LiveConsole`, `LiveConsole.Air`, `Desk.StaleTakes`, `Desk.Takes`, `Desk.PanelTruth` | 80 ms every 1.5 to 2.5 s | passed |

A reading of the tests had named most of the last two rows as exposed. They wait for what they need, so they were left as they were.

## The choice

All four now use the drills' `StallWatch`. A frame may be missing, or be a repeat with silence, only if a stall fell in the
period before it was due at its router, or as it left its receiver. A picture or sample that is there must be right.

| option | verdict |
| --- | --- |
| Skip a test, or play it again, if the host stalled in it | No. One stall would excuse everything, and a real fault could hide for ever on a busy host |
| The drills' rule: any stall between capture and playout excuses a frame | Not for these. With 800 ms of delay, a stall would touch 48 frames of which it can harm a few |
| Only stalls of half a period or more, at the receiver | `LiveLipSync` failed 7 of 7 under stops of 40 and 80 ms |
| Any stall at the receiver or at the router | It still failed 6 of 6 |
| The same, and a packet of sound belongs to both frames that it has samples of | It passed 7 of 7. `LivePictures` and `LiveTwinGateways` passed 2 of 2 each, and `LiveNamespaces` 3 of 3 |

With only the receivers stopped, which the watch cannot see, `LiveLipSync`, `LivePictures` and `LiveTwinGateways` each still failed.

**Wrong guesses.** That a stall costs only frames that are being played out. It also stops routers at the frames' due time, so repeats
follow 100 ms later. That a lost frame of sound has sharp edges. At 59.94 a packet straddles two frames, and goes with the later, so up to 47 samples of a good frame go too.
That a picture under the wrong timestamp is a repeat. GStreamer shows a raw picture that lost its end only when the next begins.

## Switches

A stall between a press and its answer now comes off that cut's time. The watch also syncs a file ten times a second. What a sync takes beyond 50 ms,
and any stall, comes off an answer's lateness, but only once its frame is due. No disk is on the way to a cut, so slow syncs excuse no cut.
These rules were tested on planted records, and not on a slow disk.

## Left

- The probe shares a file system with the routers, so a router that flooded its disk would excuse its own late answers.
- A stall on any core of the lane counts, though the node may have been on another.
- Nothing excuses a refusal, so a stall that makes an exact take too late can still fail a drill.
- `LiveIndependent` keeps its own watch, since it shares no code with the product.
- `lost-hubs.toml` fails 3 of the simulator's seeds 2 to 9. Each has a press within 0.1 s before the power cut, whose answer is then late or `unknown`,
  and the judge counts that. Its own seed passes.

## What was taken back

A [review](tests-that-were-replaced.md) found all this weaker than the release, and than the drills' own words: a stall excuses frames, "and nothing else".

- Cuts and answers are judged by their plain times again, and the disk's probe is gone. A failure only names the stalls beside it.
- The four tests never pass on an excuse. The first option above was wrong only in skipping for any stall. A run is now skipped only if a frame was lacking at a stall, and nothing else failed.
- Real-time priority does not keep load from delaying the watch: the kernel throttles real-time work, and some of its own cannot be interrupted. But then the
  thread is woken on time and waits on the run queue, while a host's stall delays the timer itself. So that wait, from `schedstat`, comes off. Without real-time priority nothing is excused.

A host that slows the whole virtual machine because of its load still looks like a stall. A guest cannot tell those apart.
