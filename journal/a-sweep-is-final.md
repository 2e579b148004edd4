# A file's sweep is final, and store format 7

## The problem

A forced file is swept out of a schedule once, by its `Review`. Three things could slip past that one look.

| what happened | how it was known | cause | rule |
| --- | --- | --- | --- |
| A salvo was called off, but still cut an output that the same file had stopped following. | The case `former_follower_airs_a_salvo_that_was_called_off` | `Adopt` made the copy a booking of its own, a tick before `Review` called the salvo off. | A parted cut keeps its old name too until a `Review` is complete. |
| A cancel left an output on a removed camera. | Read in the code. The fixture `sweeps-b9467431` has it, from the rules of 5.0.0. | The sweep cut nothing, since a booking would take the camera off sooner. | The cuts that a sweep has counted on cannot be cancelled. |
| A camera was removed and added again within a second. `apply` named a past frame, and a take of it lost a frame. | `simulate changes --seed 7103024` | The schedule skipped the removal, which the gateway ran, and saw the same file as before. | The [turnover](names-travel-in-the-version.md) says that the camera is new, so it is waited for as any new one is. |

| option | against it |
| --- | --- |
| Note the version that parted a copy | A second file may be adopted before the first is reviewed, and its `Review` then does the calling off. |
| Part copies only at the `Review` | Until then a cancel of the leader's booking would take the copy with it. |
| Mark the cuts that were counted on by `swept` | That also holds up takes. |
| Sweep again after each cancel | The state would have to keep the misfits, and the cancel would be acknowledged with frames of repeats to come. |
| Count each source's removals, as for outputs | The list would keep every camera that a show ever had. The turnover lists only those that it has. |

A sweep of twenty timings in the simulator never met the second fault: a cancel is too late anyway unless its camera can arrive sooner than the `Review` allowed for, as from a near venue when the production has a far one.
Over seeds 7103000 to 7103299 of `changes`, 5.0.0 lost a frame in one, and this in none.

The simulator's engineer had counted no removals at all, since only the reading of a file from disk did. Both now share one function.

## The format

Stored ticks are replayed, so they must give what they gave: in the fixture, an acknowledged cancel and a follower's booking.

| option | frozen code |
| --- | --- |
| Copy the old rules, as for formats 3 to 5 | `adoption.cpp`, `followers.cpp` and most of `actions.cpp`: about 900 lines |
| **The new rules apply from an `Adopt` that asks for them** | None. Two tests of one flag, which an old tick lacks |

The other new members are zero in old ticks, and zero means as before. So the migration from 6 only writes the number 7, which keeps an older program off ticks that it would replay wrongly.

**Tests.** `FinalSweep.*`, `ForcedFile.*`, `CameraThatIsBack.*`, `OldSweeps.*`, `StoreFixture.*` and `LiveStoredShow.b9467431`.
