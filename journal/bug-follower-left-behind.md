# A follower stayed on the wrong camera

**Found by** the tests of control, of essence and under load, with no fault at all. The last five rows came from reading.

| how it showed | cause |
| --- | --- |
| A take cut the leader's picture and the follower's sound. The follower kept its old picture. | The desk passed over any follower that the take named. |
| A follower that had rejoined missed a booking from the time of its lock. | A locked follower was dropped once, as the booking was decided. |
| A split screen's follower rejoined in one layer, and kept bars in the other. | It got the layers that the take named, not those that the leader showed. |
| A locked follower's own booking got its leader's refused. | The search for a free frame read the desk's list, which still had the follower. |
| A locked follower took up room for bookings, and could overtake its leader's take. | The same. |
| A follower's lock refused the cancel of its leader's booking. | Nothing told a follower's cut from one of a salvo. |
| A follower that was added on air missed the standing bookings, and the takes of a desk that lacked the new file. | Only desks knew of followers. |
| Two cuts could meet on a frame, which would stop all three routers. No desk sent such a command. | A command could name a follower that its changes lacked, whose frame was then not checked. |
| A rehearsal's judge failed any show with a follower. | It expected only the outputs that a take named. |

All have one cause: a follower was a copy of one command, not of its leader.

**Fix.** The schedule knows each output's leader. `changes_in` works out once which outputs a take cuts, and every check reads that. After each command and each new version,
`keep_in_step` gives an unlocked follower the leader's bookings, and brings every layer of those cuts to the leader's source. `schedule/followers.h` has the rules.

| choice | why |
| --- | --- |
| A follower keeps cuts of its own | Leases, tally and the log then need know nothing of leaders. |
| It gets the bookings at the unlock, not at the next take | Otherwise an unlocked follower would sit through a cut of its leader. |
| It does not get a live take that is still on its way at the unlock | Whether it left its slate would depend on a race. |
| It follows what an operator chose, not the leader's fallback | It would stay on the spare after the leader had gone back. |
| Copies may pass the limit of 1,024 bookings | The other way was to refuse an unlock under a long rundown. They stop at 4,096, so that a state still fits a message, and each later command tops them up. |

**Tests.** `Followers.AirWhatAModelSays*` holds random takes, bookings, cancels and locks to a model. `Follower.*` and `NewFollower.*` have the rows.
`framelock simulate followers` draws drills with followers, and their judge expects each to go along.

**Cost.** Saved ticks are replayed, so the new rules are store format 6. `migration/format5` keeps the old ones. `OldRules.*` opens a store that b50d400b wrote with these very commands in its ticks.
Until the first new version after an upgrade, the schedule learns leaders from commands.
