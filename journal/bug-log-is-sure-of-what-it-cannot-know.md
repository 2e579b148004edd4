# The log was sure of what it could not know

| how it showed | cause |
| --- | --- |
| A booking that aired while all three disks hung was marked as off air. | The disks are as they would be after an earlier power cut. |
| A booking that fell due in a stall was given as aired. | The state machine cannot tell that a tick came late. |
| A level that a file removes stopped 21 frames before the frame that `apply` and the log gave. | Every node drops a flow as it gets the file. |

**Where the knowledge is.** Each router knows whether it had a tick in time, and whether it was there when a generation stopped. The replicated state does not.

| option | verdict |
| --- | --- |
| Routers report late ticks in their slots, and their orderly stop when they found a generation | Not built. It changes the stored state and the founding, for a mark that decides nothing. |
| Each router marks its own row, as a guess | Chosen. A guess already gives way to a row that is none, in searches and in copies. So one router that knows is enough, and nothing new is stored but one small record at an orderly stop. |

`unsure` stands beside `off_air`, and not in its place. After a power cut the booking nearly always did fall due off air, and a client that knew only `off_air` would take it for aired.

A router that restarts or wakes has every tick of that time late, so it marks those bookings, and then copies its peers' rows over them.

**Left.** A stall of under 0.2 s is not marked. Nor is one of the two replicas alone, if the third router had the tick in time. A router that ran on, but was cut off within a second of the other two's disks hanging, is wrongly sure.

**The removed level** still stops early. Replicas, receivers and their senders would all have to keep the old flow by the old file. Now `apply` says so, and the notice's `unsure_from` is dated from when the router got the file,
less the delay, the window and a second.
