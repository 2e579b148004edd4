# A production as an object

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem
Tried as a centre would use it, 5.0.0 had one file and one key for every team. Of eight changes to different matches at once, seven were refused. Booking 48 matches raised 288 alarms,
and a real fibre cut was listed 49th. `apply` took 10 s longer while any production was dead. And a team that took an ended production's name read its log and incidents.

## Who signs
| option | why not |
| --- | --- |
| The desk holds the show's key, or each team's | A stolen desk then changes the plant, or every team |
| A team signs only its own part, and routers lay it over the newest version | Parts need revisions that never repeat, for ever, or an old "create" can be replayed. Routers would retry and place by themselves, which is new protocol |
| **A team's bearer token is its private key. The desk signs the whole file, and routers make that again to check it** | Chosen |

The signature names the version that it follows, so nothing can be replayed, and the catalogue's state machine did not change. The desk has a key only while a request waits, which is enough to sign again when it is overtaken.
The cost: a desk that is running in a thief's hands learns the keys that are sent to it. A client that signs for itself would cure that, and is not built.

Only these were built and measured. The options above were judged on paper.

## Where teams' productions are kept
Splicing them into the text would have made each team's change collide with the engineer's file, and put users' text into TOML. They ride in the pins instead, as JSON that is turned straight into a table.
Every path that makes a version already carried pins on, so `apply`, reloads, orders and drains needed no change to keep them. `show/edits` stays, for two engineers of the plant.

The first plan had nodes take a team's file on a router's word. That would have let a stolen router make up any file, even in a show with no teams. So the file keeps the pins and approval that the show's key last signed, and every node checks that only pins differ.
Two more holes were found on paper: desks spread versions, so a stolen one could skip the vouching; and it could hand the engineer altered pins to sign. Nodes now take such files only from routers, and routers refuse a plant's file that alters a team's production.

## No collisions
A desk puts all the requests that are waiting into one version, signed by each team. It reads the outcome from the next version, where a production's revision is that version's number, and does not wait for the catalogue's answer.
Nobody is asked, so a team's removal is like `--force` on its own production. That is why taking from a live one needs `force`. A team's file is asked for every 25 ms and not every 100, since each step at a router waits for the next request.
Neither batching nor that period was measured by itself.

`bench/teams.js`: 50 productions of 8 teams, two desks, 0.2 Mbit/s cameras, all on four cores of a machine whose load was 40. A router or a desk is killed every 7 s. All 50 are booked in the same instant.

| run | p50 | p99 | worst | frames lost on the plant's output |
| --- | --- | --- | --- | --- |
| at first | 159 ms | 364 ms | 512 ms | 0 |
| with turns | not kept | | | 1 |
| | 198 ms | 436 ms | 535 ms | 0 |
| | 176 ms | 367 ms | 409 ms | 0 |
| with turns and the gap | 407 ms | 720 ms | 824 ms | 0 |
| | 465 ms | 870 ms | 910 ms | 0 |
| | 464 ms | 884 ms | 901 ms | 0 |

The frame that was lost there was not traced. The third fault below fits it, and so does a crowded machine.

## What the simulated day found
`ADayOfTeams` has 12 productions of 4 teams, a second desk 20 ms away, and a router and a desk dying in every round. It drives the desk below HTTP.

| found | cause | cure |
| --- | --- | --- |
| Changes took 2.8 s on 1 day of 8 | The near desk could overtake the far one without end, and on one machine no desk is far | Routers give whoever lost a turn. That day passed, but 6 of 100 still had a change of up to 2.4 s |
| Those six | In the two that were traced, the far desk stood still for 2 s after a router died. A fetch from a dead source waited to stall | It stops waiting when the link is down |
| A frame lost on the plant's own output, on 1 day of 100 | By reading: a replica kept 16 versions, and teams made more in 5 s. It dropped one that the schedule then adopted, just as its partner died | 64 are kept, and teams' versions are 0.2 s apart |

The last two cures went in together, and 599 of 600 days then passed. On the other, a desk refused a retry by a version that it did not yet show, so reading the production gave the old revision.
It now waits until it runs that version. That day and the first 60 were played again, and pass. The 5,000 that were wanted were not played.
The gap doubles the time of a change in a busy moment. It was kept, since it also bounds what teams can make every node read.
Taking out the check of eras, of namesakes, of a desk's word, of a stale desk's tokens or of dead routers, or the muting of facts, each fails its own test.

## Found in use
- **Teams could starve the engineer.** Turns went by desk, so the teams at the engineer's own desk used up the turn that the engineer was owed. In an early build, `apply` took 4 to 10 s beside four busy clients. A later one took about 1 s
  with no cure, but a simulated engineer who needs 0.7 s to bring a file still lost three times running (`Teams.ThatNeverPause*`). The plant's file now has a turn of its own, and goes first. Teams wait at most 1.5 s from the last version, as before.
- **A production that did not fit** was said to clash by an address, since the true reason named another production and was hidden. It is now 409, with a reason that names nobody.
- **A file removed the running twin of a drained gateway,** and outputs froze. That now needs `--force`. A production may still be delivered to a drained receiver: refusing that would stop every booking
  with the default `deliver` while a spare receiver is serviced.

## States
A booked or ended production is simply not in the `Show`, so no role has a case for it. A booking is read alone, as if it ran. Reading all bookings together would refuse two matches that use one playout address in turn.
Alarms are muted in one place, as a node gives its status. The alert rules that go by counters needed a metric of their own.

## The log of a namesake
Time was not used, for the reason in [teams-apart](teams-apart.md). Each volume of the log has an era, and a production that is added later has later eras, so a version notes the least for each name that is taken again. The desk drops earlier rows as it merges.
A fact notes how many namesakes its productions had.

## A read that was stale
Straight after a booking at one desk, the other gave 404, 40 times of 40. A desk that was cut off gave old settings as sure. Changes had the same fault, behind two guesses: the newest version that the links had told of, and 2 s of grace for an unknown revision.
Both are gone. Each read and change now first asks the catalogue's routers, and waits until the desk runs what two of them have. That costs a round trip, and with no catalogue a change now gets 503 and not 504.
On paper, a lease leaves a stale window, one router may itself lag, and a `may_be_old` flag is one that scripts would miss.

## What the plant's file takes from teams
Renaming a team ended its live productions unasked, and a booked one's camera could be removed without a word, since only the plant's own bookings were read. Both now need `--force`, and the difference names each production.
It is checked where the file is prepared, so reloads have it too. Each booking is one more reading of the file.

## Not done
- A team gets none of `check`'s warnings, so a `delay_ms` that is too short shows only as it rigs.
- The plant's own removals still ask productions, and a dead one then holds up every change for 5 s.
- A version counts the endings of every name that has ever ended: about 8 bytes each, or 150 kB a year at 50 matches a day.
- The catalogue needs an order after a million versions. At its limit, one team reaches that in two months through one desk.
- Each team's change copies and hashes the plant's stills.
- A desk whose `numbering` has `"*"` refuses a team's change that would move a number.
- Accents are composed only if one of U+0300 to U+036F is present, which 5.0.0 refused. Composing all text would change the ids of names that it took.
