# Bulk on a thread that decides ticks

**The problem.** A router's control thread decides every production's ticks, and its peers take 60 ms of silence for a death.
It also encoded, read and copied whole ledgers, whenever the protocol felt like it. With 70 rundowns that stopped the show
([the bug](bug-a-restart-under-many-rundowns-stops-the-show.md)). Stills had the opposite fault: they moved so politely that
every wait for them ran out ([the bug](bug-a-large-still-outlasts-every-wait.md)).

**The rule.** Bulk is encoded once and pulled. Work that grows with a ledger waits its turn. A wait for bulk counts from its last progress.

| option | why it was taken or left |
| --- | --- |
| Encode on another thread | Left, unbuilt. The state would first have to be copied on this one. That is a thousand map nodes with strings, and so not much less work than the encoding. |
| Keep pushing, but only when the link's queue is empty | Left, unbuilt. The sender still cannot tell a slow copy from a lost one, and nobody can tell progress. |
| Cap the number of senders | Left. It refuses commands that are within the stated limits. Sharing one record between a salvo's outputs needs no refusal. |
| A label in the report, and the state fetched as a part | Taken. Stills already travelled so. To the protocol a fetched ledger is a late report, which it has always had to bear, so the safety argument is as it was. |
| Name the state apart from the tick | Taken. After a power cut the three disks stop on different ticks, but mostly hold the same state, and then no offer crosses the network. |
| A budget with no queue | Left. Members are polled in a fixed order, so those that judge a doubtful start four times a second would starve the rest. |

Short ledgers are still enclosed, so an ordinary show needs no further round trip.

**The wrong guess** was that ledgers were the whole of it. With only that mended, a restart under 70 rundowns still lost 677 frames in the finder's script,
and 1,200, 2,242 and 1,156 in three more, on a host that stole a tenth or more of the time. A profile showed the rest. A tick that changes a state reads all its bookings about four times:
to check the memory, for the new checksum, and for the desks' view. The router's claim changed all 70 states in one tick. A new lead or a new version
does the same. So routers' own entries are now spread over ticks, about two large states in each, and each production does its periodic checks at a moment of its own.
Three restarts then lost 0, 22 and 0 frames, and the other routers' worst lag fell from 78 ms to 23. During the second, the host stole 2.2 s of the four cores' 20.

**Numbers.** Encoding a ledger of 1,000 bookings took about 11 ns a byte in that profile, which is what the simulator now charges. The budget allows 25.
In the simulator, 70 ledgers of 103 kB each cross once at a restart, and the router votes after 1.6 s. Pictures are back 2.6 s after a power cut.

**What is left.**
- One ledger is still encoded and read in one go. At every limit at once, with names of 200 bytes and 24 levels, it has several MB, and would hold a thread for longer than the silence.
- Operators' commands are not paced. One client that changes 70 large states in the same tick still makes a long turn.
- A fetch keeps up to 16 pieces on their way only while none is late. On a lossy line it is as slow as before, and is now waited for.
