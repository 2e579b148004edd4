# One backup of the whole show

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

**Problem.** The manual had the engineer stop each router in turn, and copy its store. With six routers, a copy of one lacked a whole production, and nothing said so until the restore.

**Choice.** `framelock backup` asks every router through a desk, and writes one file. `framelock restore` sends it back the same way.

| option | for | against |
| --- | --- | --- |
| Copy each store's files, with SQLite's backup | It is the restore that was already tested. | Three copies of the log, room for one on each router's disk, and a restore on every machine. It cannot bring back one production beside others that are live. |
| The desk gathers it all | One call | The desk holds a month's log, and a restore is one long request. |
| **The command asks routers for their parts, and the desk only carries** | Each row is read once. The command sees what it lacks. A restore can go by production. | A round trip for each 1,000 rows. |

Only the last was built.

- **What it lacks.** An acknowledged command is on two of three disks, so any two seats have it between them. With fewer, the backup names the production, and ends with status 1. A row that the show itself has lost is not counted, or
  every backup would fail for a month.
- **Schedules are read before the log,** so the log has every row that they made.
- **A restore only adds.** Tokens, pages, volumes and rows already merge in any order. A schedule is taken only by a router that is not running it, and whose own is behind. To the voting rules that is a disk swapped for a copy,
  so the start needs the usual order, and nothing new had to be proved. It can be run twice, or on a live show.
- **The catalogue is not copied.** An order with the backup's version starts it, and outranks what gateways still run.
- **Parts are signed with the show's key,** since a supervisor could otherwise add tokens.
- **The air comes before the log,** which may be long.

## Figures

`LiveBackup` has 12 routers and 9 productions, one of them a team's, and cuts 8 of them during the backup. It ran on four cores of a machine whose load was about 40, in a build at `-O1`.

| step | took |
| --- | --- |
| A backup with 435 rows | 1.9 s |
| The same with two routers dead, which names both their productions | 3.6 s |
| A restore onto the live show, which changes nothing | 1.4 s |
| One hub's three disks lost: its two productions are back | 2.8 s |
| Every disk lost: all nine are back | 5.2 s |
| By hand, with 1,973 rows, in 756 kB: the backup, and a restore while the gateway ran a later version | 3.6 s and 8.4 s |

It passed all 13 times that it was run on a sound build, 10 of them in a row beside a drill. One run before those met routers that crashed, from a stale object file.

## Found in use

- **The routers' disks were lost, the desks' were not, and a team had made the last version.** `restore` failed for ever: routers take no team's file on a desk's word, so they stayed on no version, and never said that the catalogue
  waited. That rule stays. `restore` and `start` now see that no router has a version, and order the catalogue on the desk's, which the show's key then signs. Using the backup's version would have dropped teams' later bookings.
  `LiveBackup` ends with this case. The command first waits 8 s for the routers to say otherwise.
- **Two drained routers that were switched off** made every backup end with 1. A drained router that has no seat is no longer missed. Gaps in a log are still counted.
- **An export across a restore is marked incomplete,** which is true, but was a surprise. `restore` and the manual now say so.

## Not done

- A long log was not tried. Calls are made one at a time and held to 8 Mbit/s, and a row has about 300 bytes. So a million rows should take at least 5 minutes to back up, and 15 to restore to three routers.
- Each backup is a whole one, and is not encrypted. It has tokens' hashes, and no secret.
- It has no incidents, NMOS connections, recordings, or the desks' earlier revisions of teams' productions.
- If every disk is lost, a token that was withdrawn after the backup comes back, unless a token file still has the withdrawal.
