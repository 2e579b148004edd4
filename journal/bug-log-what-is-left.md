# What is left open in the log and the starts

Each was argued, and none was built.

| bug | why it stays | test |
| --- | --- | --- |
| A hub that reaches no venue acknowledges after a forced move | It sees the same as when nobody has forced anything. Its operator must then be able to take a slate for its own receivers. The log now marks those takes. | `isolated_hub_with_no_venue_goes_on_acknowledging` |
| With a router and a desk lost, a second router's restart needs an order | The survivor sees its partner fall silent and return. It would see the same if it had been cut off, the third had woken and answered through the silent desk, and the partner's disk had been put back. A start would then lose an answer. | `restart_after_a_lost_hub_stays_dark` |
| Cuts past 50,000 are dropped on three full disks | A full disk has room for no more. That leaves refusing takes on air, or deleting days that are also owed. The alarm stands from 64 MiB, and a search of that time is in doubt. | `AsRunLog.KnownBugAnyNumber*` |
| A booking that aired on hung disks is marked as off air | The disks are as they would be after an earlier power cut, [as for a cut](bug-aired-cut-on-hung-disks.md). | `AsRunLog.KnownBugABooking*` |
| A booking that fell due in a stall is not marked | The state machine cannot tell that a tick came late. Routers could report it, which was not tried. | None |

The first two were found by the test of clients' records. [A new store beside a hung disk](bug-hung-disk-keeps-a-router-out.md) and [a rehearsal's store](wrong-answers.md) stay as they were.
