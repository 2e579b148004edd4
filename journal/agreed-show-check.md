# The agreed show, checked on real processes

Applies, moves, spares, orders and starts on two routers are new. Someone who wrote none of them recorded what clients sent and got while nodes failed,
and checked the record against the promises. The program was built from `next` at 7266e258. The mends were [checked later](#the-mends-checked).

The check found seven faults. One loses acknowledged bookings with a single bad disk.

## The promises

| promise | from | result |
| --- | --- | --- |
| An acknowledged take airs on its frame, within its range. A refused one never does. Frames keep their order. | the brief, promises.md | held |
| Every retry, through any desk, gets the first answer. | promises.md | held |
| Acknowledged takes, bookings, cancels and locks outlive a power cut, with one bad disk at a time. | the brief, promises.md | find 5 |
| Three routers start by themselves within 4 s, though one has a bad disk. | promises.md, schedule.md | find 2; otherwise live within 0.9 s |
| Two start within 10 s if their disks vouch for each other. | promises.md | 68 of 74 starts with a router dead, within 3.8 s; find 2 has the rest |
| A version has one file, and is not lost. A refused file never comes into force. | catalogue.md | held |
| Of two edits, one is applied and the other overtaken. | catalogue.md | held at the same instant; find 3 |
| `apply` and `show` say what is in force. | deploying.md | finds 1 and 6 |
| What is booked or locked cannot be removed, nor two routers with seats. | catalogue.md, moves.md | held |
| A production that is added starts afresh, with no order. | catalogue.md | held |
| `join` needs only an address and a bundle. A node that is cut off starts on its saved version. | deploying.md | held |
| A move loses no frame, camera, booking, lock or row. | moves.md | held |
| A spare takes a dead router's seat within 33 s. | promises.md | 31.5 s, with no repeat |
| Leaving a dead hub takes one order, which says first what may be lost. | moves.md | held; find 7 |
| The log has every acknowledged cut and no refused one, or says that it is in doubt. | as-run.md | find 4 |
| A command that is held up past its patience is refused. | promises.md | held |
| Of two saves of a page, one is refused or both are kept. | api.md | held |

Not checked: each node's own key, slates, sound, stills, twins, upgrades, full or damaged disks, wrong clocks, delay or loss between hubs, and real bit rates.
A start was timed until a desk called every output live, and not until the first picture. Only one output's pictures were watched.

## Method

The show has six routers, two desks, a venue and a receiver, in one hub or two, with two productions. It is founded on three routers and a desk, and the other nodes join.
Each router and desk has its own ext4 loop disk. A power cut kills the processes, and shuts the file systems down with no flush, so unsynced writes are dropped.
An old disk is an earlier copy of the whole image. nftables cuts nodes off, and a node's `--faults` file slows its syncs.

Four tiny RTP cameras name themselves and the frame in their pixels. Clients send about 45 commands a second through both desks: takes, salvos, bookings, cancels and locks.
They retry each that has no answer, and a tenth of the rest. A second operator tries each lock. Others export the log, read the version and save pages.
In the runs named calm, apply, slow and mixed, two engineers keep applying different files at once, which add and remove cameras that are being booked.

Twelve faults were planted in each of two records, and the checker caught all: a wrong picture, a frame out of order, a missing row, a refused row, two answers, a lost booking,
a lost lock, a lost page, a lost version, two files under one number, two winners of one apply, and a refused file in force.

## Runs under load

There were 208 power cuts of the whole show, and 35,699 acknowledged commands. After a cut, all disks came back, or one was empty or old, or one router stayed dead for a while.

| run and seed | faults | power cuts | acknowledged | files applied | result |
| --- | --- | --- | --- | --- | --- |
| calm 1 | moves only | 0 | 298 | 3 | passed, with no repeat |
| calm 15 | 19 moves, over two hubs | 0 | 4,270 | 75 | passed, with no repeat in 5,486 frames |
| seat 2 | a cut as a seat changes hands | 2 | 357 | 3 | find 2. It ended dark, so its last log and bookings could not be read |
| seat 8 | the same, in two hubs | 20 | 2,283 | 20 | find 2, in the catalogue |
| seat 13 | as seat 2 | 28 | 1,927 | 28 | nothing lost; waited twice for a dead stayer |
| standin 3 | the same, with stayers' disks hung | 14 | 1,425 | 14 | nothing lost; waited once for a dead stayer |
| standin 6 | the same, with stayers' disks slow | 23 | 2,308 | 23 | find 2 three times, and find 5; waited once |
| standin 7 | the same | 20 | 1,881 | 20 | find 2 four times; waited twice |
| apply 4 | a cut during applies | 17 | 1,138 | 54 | passed |
| apply 9 | the same | 33 | 2,257 | 95 | passed |
| slow 11 | the same, with syncs of up to 1.3 s | 26 | 1,546 | 54 | passed |
| slow 12 | the same | 25 | 1,718 | 48 | passed |
| mixed 5 | up to four nodes killed, paused or cut off, or one bad disk, during moves and applies | 0 | 2,055 | 40 | passed |
| mixed 10 | the same, in two hubs | 0 | 6,815 | 104 | passed |
| mixed 14 | as mixed 5 | 0 | 5,421 | 78 | passed |

## Single cases

| case | result |
| --- | --- |
| A spare takes a seat, and the power fails. The two stale routers return first. | They acknowledge nothing. The stayer and the spare then start in 2.5 s, with everything. |
| An order off two dead routers, off three, and off three that are cut off. The old ones return, and the power fails. | passed |
| The same off two that are cut off, and go on acknowledging | find 4 |
| The old routers return during an order, at two moments | passed |
| A power cut 0, 0.01, 0.3 and 5.3 s after an order makes its version | find 7 at the first two |
| A production is added and removed seven times, with a power cut around each apply, and a lock racing the removal | passed; the lock won each race |
| The old routers are switched off after a move, and are removed or left in the file | passed; two routers start in up to 5.2 s |
| Eight changes of rate, paths and MTU by `--restart`, each with a power cut | passed |
| A desk on an old disk, cut off with one stale router | Its log is in doubt, its outputs are not live, and an apply through it is unknown. |
| Ten commands wait at a stopped desk, at a desk that is cut off, and at three stopped routers, for 1.6 to 9 s | None is obeyed. |
| 90 pairs of saves of one page, with nine power cuts | 86 gave 200 and 409. The four across a split gave 200 twice, and both were kept. |

## Finds

They are numbered in the order in which they were found.

1. **A desk that is cut off says that an old file is in force.** It has version 1, and the show has version 2. Applying the first file through it, to go back, prints
   "Version 1 has this file already" and exits with 0. Version 2 stays. `change` in `cli/apply.cpp` takes the desk's word, and does not ask the catalogue.
2. **A power cut as a seat changes hands, and one bad disk, need an order.** Every router is back, and only a stayer's disk is empty or old. The production stays dark, and the alarm
   says that two disks are bad. If that stayer is dead instead, the rest wait for it. The claim voids the leaver's ticket before the newcomer has saved its own, so for a moment only two tickets are on disk.
   It was met on quick disks, and slow ones widen it. A newcomer that saved its ticket and the state before the claim should close the gap.
3. **A second apply undoes the first.** Two engineers each add a camera to version 1, and apply 0.3 s apart. Both are told "Applied", and the first camera is gone. The second command prints the removal,
   but does not ask. A file follows the version that is fetched as `apply` runs, and not the one that was edited.
4. **After an order, the log passes for whole while it lacks acknowledged cuts.** r3 is cut off while r1 and r2 acknowledge three takes. Those two die, and the production is ordered on from r3.
   The export is answered 200 without the three, which appear when r1 and r2 return. With all three routers dead it is rightly 503.
   The likely cause is that `begin_volume` takes the inherited state for the end of the last volume, even at an ordered start.
5. **The order of find 2 loses acknowledged bookings that a running router has.** r1 leaves for r4. r3 and r4 take 0.4 s to sync, so r1 and r2 acknowledge. The power fails, and r2 returns empty.
   The order starts from r3. In four runs of six, 6 or 7 of 10 or 11 bookings were lost, with no alarm. The other two needed no order, nor did the control with no move.
   `gather_era` takes only the routers of the new seats, so `ledger_to_inherit` never sees the leaver's state. `Offer::stands_in` serves only starts that need no order, and none of those lost anything.
6. **A new `store` is reported as applied, and is not used.** With each node in its own folder, `apply` prints "restarts h/r1" and "All 10 nodes have it". No router restarts, and the old store stays in use.
   deploying.md says both that `apply` changes a `store`, and that paths are a machine's own.
7. **An order that a power cut tears cannot be given again.** The cut comes as `apply --force` makes version 1,000,001. The same command then says "Unknown", in three runs of three, since `find_stranding`
   looks only for silent seats. `framelock start` cures it, and nothing is lost.

## Wrong guesses

- The checker took "the desk has not locked to show time" for a lock's refusal, and so reported lost locks in seat 2, standin 3 and apply 4. It was mended, and the records of the last two were judged again.
- Hanging a disk was meant to widen the moment of a claim. Mostly the move just waits, which is right. Slow syncs do widen it.
- Find 5's first script booked without a pause, and lost nothing in four runs. The leaver probably had no turn to save the claim, since saves are 30 ms apart. It now pauses for 150 ms.
- With two routers stopped for 4 s, commands pressed in the first 0.3 s were acknowledged afterwards, which looked like a failure to expire. They had been given ticks from the time of the press,
  and the lock among them did not undo a later unlock. Those pressed from 0.7 s on were refused.

## What became of the finds

| find | fate | shown by |
| --- | --- | --- |
| 1 | Mended. Only the catalogue says that a file is in force | Its script, and a `LiveApply` test |
| 2 | [Mended](bug-power-cut-as-a-seat-changes-hands.md). A start undoes a claim whose newcomer never saved | Its script, and `SeatChange.*` |
| 3 | [Mended](bug-an-apply-undoes-another.md). A file names the version that it was edited from | Its script, and `LiveApply.AnEditOfAnEarlier*` |
| 4 | Mended, [also if the old routers return empty or are removed](bug-lost-disks-end-a-doubt.md) | Its script, and `MovesOffAir.ByAnOrderFromARouterThatLagged*` |
| 5 | Mended. An era inherits the most advanced ledger of any router that is heard starting, seated or not, and waits until it has that ledger | `MovesOffAir.ByAnOrderKeepWhatOnlyTheLeaverHasSaved`, which fails without it. The script lost nothing in four runs, of which three needed the order |
| 6 | `apply` and the manual now say that a machine may keep its own settings | A `LiveApply` test |
| 7 | Mended. `apply` took the catalogue to need an order only if two of its seats were silent. It now also asks whether its routers wait for one, as `start` does | Its script, and `LiveApply.FinishesAForcedMove*` |

## The mends, checked

Someone who wrote none of the mends ran the same rig on 67d3acec. Its applies now keep the file's last line. Each run was made once.

| run and seed | power cuts | with an empty or old disk | with a router dead | acknowledged | files applied | result |
| --- | --- | --- | --- | --- | --- | --- |
| seat 21 | 19 | 8 | 5 | 1,401 | 19 | passed |
| standin 22 | 20 | 9 | 6 | 1,613 | 20 | passed |
| standin 23, in two hubs | 17 | 6 | 6 | 873 | 17 | passed |
| slow 25 | 13 | 3 | 6 | 1,465 | 28 | passed |
| mixed 24, in two hubs | 0 | | | 3,769 | 42 | passed |

No start needed an order. All 23 with a router dead were live within 3.8 s.

| case | result |
| --- | --- |
| For 100 s, four engineers add and remove cameras in copies of any age, through both desks, with 11 power cuts and 5 empty disks | 137 were applied, 251 refused as stale, 108 refused otherwise, and 27 unknown. In the last file every applied edit stood, and no refused one |
| From one copy, one engineer removes an output's second destination, and another its first | **Find 8.** Both were told "Applied", and the second destination was back. [Mended](bug-an-apply-undoes-another.md), and run again |
| An order from a router that lagged. The two with the missing cuts return empty, or leave the file. Then the power fails, and both desks lose their disks | The log was in doubt at every step |
| The same, where one of the two returns on its own disk, or both do | In doubt until then, and whole afterwards |
| A power cut as an order makes its version | The same command finished it |

**Undoing a claim** ([step 11](../docs/internals/schedule-safety.md)) was read against `founders.cpp`, and no fork or lost take was found beyond those that the page lists. These were tried, on paper:

| history | what stops it |
| --- | --- |
| The newcomer votes on a hung disk, and restarts with its mark | Every answer meanwhile needed both stayers' disks |
| It promises, and then takes the seat with the other stayer | A life with a proposal takes no seat, and one stayer can commit no claim for the next life |
| The stayers start together, and one of them then undoes the claim from its older state | An answer of that generation needs two disks, and a new ticket needs both stayers', so it has the newer state |
| Each stayer undoes the claim in turn | Both starts have the leaver, which promises once |
| The seat passes on to a third router first | The handover then names the newcomer's ticket, which nobody holds |
| A newcomer's old disk asks again long afterwards, so that the first leaver's ticket counts | The stayer that saved the new claim has every earlier answer |

## Again, on ea6da07d

| run | result |
| --- | --- |
| seat 31 and standin 32: 31 power cuts, and 2,873 acknowledged commands | passed |
| The four engineers: 517 applies, and 12 power cuts | passed |
| An order from a router that lagged, where the other two return empty | The log was in doubt at every step |
| Upgrades from each of the four earlier releases | passed |
| 55 scripts of field reports, real networks, spares and moves | 54 passed |

**The one that fails** has eight outputs of 100 Mbit/s behind a port of 2.5 Gbit/s with a queue of 20 ms, and stops all routers four times. The port drops 128 to 166 packets, at a cost of 0 to 3 marked repeats.
The last release dropped none in three runs. We took the stops for the cause, and they cost nothing: in four timed runs, every drop came within 0.1 s of the show's going on air.
It began by 87de5144, before the media plane changed. Our guess, not traced, is that cameras now arrive before the production starts, so its first frames all leave at once. It is not mended.
