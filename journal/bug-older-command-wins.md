# A sender's older command undid its newer one

**Found by** the test of control.

| how it showed | cause |
| --- | --- |
| Two dated takes went through two desks, and the first was held up. Both were acknowledged, and the older camera stayed on air. | A desk that numbers a command adds its own name to the sender's. Dates were compared under that whole name. |
| A cancel by frame was held up, and removed the booking that its sender made after it. | Only numbers were compared, which the desk gives in order of arrival. |

By reading, locks and previews changed places too. So did commands on either side of a desk's getting the time, and those of a client that numbers only some. A warm take could also land before
its sender's earlier cold one through another desk.

**Fix.** A command carries its **client**, which is the sender less any desk, and the client's date. Numbers are compared under one sender's name, and dates among all of a client's commands.
Between two that the client numbered, only the numbers count, as before. A booking keeps its client and date.

Taking the desk out of the sender's name was set aside. Two desks could then give one number to two commands, and answers are kept by that name.

**Tests.** `Overtaking.GoesByDatesThroughAnyDesks*`, `Overtaking.AWarmTakeLands*` and `Acknowledged.ATakeOrBookingIsNotUndone*`.

**Cost.** One more entry in the state for each client and output. Two programs that share a token and name no `sender` are one client, now also at two desks.
