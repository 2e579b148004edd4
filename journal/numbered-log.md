# The schedule numbers the log's rows

## The problem

A router could not tell what its as-run log lacked, since nothing said what it should have. It inferred that from how long it had followed the schedule
(covers), from notes on two disks (seals), from hashes of each hour, from a count of each day (the inventory), from the times of rows that it had dropped
(gaps), and from which routers had ever held a production (line-ups). Each was added for one way in which an answer had been short in silence, and six
known issues were left between them. A review found that a newcomer could not follow a row.

## The design

The state machine numbers every row. A router's **index** is the runs of numbers that it holds, and how far each volume has been numbered. Whole means
that no number is missing and the last is known. Copying asks for a range. One function, `unsure_times`, judges for routers and desks alike.

Only the choices marked as measured were. The others were settled by a case that breaks the loser.

| question | option | outcome |
| --- | --- | --- |
| What is a number counted in? | One sequence for a production | A tick airs before it is saved. After a power cut the next generation gives its numbers to other rows, and a router that had logged the first ones holds two rows for a number. The mutant `log-numbers-go-on-in-the-old-volume` is this design. |
| | Skip ahead at each start | The gap cannot be told from a loss. |
| | **A volume for each generation,** which names the one before | A lost tick's rows stay true in the old volume. A cut can then be in two volumes, so a search gives the best row for each place. |
| When is a cut numbered? | When it is taken | A booking can be cancelled, and a cut before it changes the levels that it keeps. |
| | On the tick of its frame | That tick is mostly empty, and an empty tick must change no state: saves and checksums rest on that. |
| | **At the next tick that has something in it,** by a pure function that a router also calls in between | The state keeps numbered rows for 3 s more, so that no router in step misses one. |
| Where does a row wait for the log's disk? | In the state, until routers report it logged | One mechanism fewer, but 50,000 rows would be hashed at every change and sent at every rejoin. |
| | **In named records of 100 rows,** in the schedules' file | Each stands alone, so nothing is ever packed afresh. |
| Who says what a row's sounds were? | Names and sound rules in the state | About 70 kB for each production of an 80-venue show, in one slot at each reload. A slot has 16 kB. |
| | Each router's own file | That was the known issue: the third router wrote another sound. |
| | **The replicas report their file's digest,** and each row names it | A router that lacks that file writes a guess, which the others' row replaces. `Adopt` can put a version's number in the digest's place. |
| Where do rows go that wrong clocks dated ahead? | Stay, with a correcting notice as time passes each | That was the known issue: they were the last rows until then. |
| | Order the log by number | There is no order between productions, and a search is by time. |
| | **Move them to just before the wind-back,** with their frames | The volume says where, so all routers agree. |
| How do rows of older releases get numbers? | The routers agree on them | They migrate apart, with different rows. |
| | **Each makes a volume of each day, named by a hash of its rows** | Equal days need no copying. Unequal ones are kept twice, and given once. |

## Wrong guesses

- **That it would be much shorter.** It is not. The logic went from 3,176 lines to 3,057, and with SQLite, the API and the migration the whole went from 4,290 to 4,635.
  Seals, covers, the inventory, hour hashes, gaps, first sights and the rows ahead are
  gone, and with them their cases. But numbering, wording, moving rows and the migration are new, and searching, SQLite and the CSV were always a third of it.
- **That numbers would end the need for line-ups.** A chain of volumes proves a log whole back to where its schedule began from nothing. Until a move carries
  the schedule with it, a moved production does begin from nothing. So three stand-ins stay: `could_hide_a_log`, the desk's `LogWitness`, and `StrangeDisk`. The
  first two can go when seats move, and the third when a store carries its show's id.
- **That a move and a trial could be told apart.** To a desk, a production that was on other routers yesterday looks the same in both. Forgetting would end the false
  doubt after a trial, and make an export after a move short in silence. So the desk remembers, but tells no router, and emptying its store is the whole cure.
- **That a notice could be numbered in the slot that causes it.** A later slot of the same tick can put a cut on that frame, and the notice would then follow it and name the
  camera before. Notices wait for the same pass as cuts.
- **That a day could skip a row whose number it has.** A row that moves within one hour would be skipped in its new place and deleted in the old. It goes by place.
- **That two more columns were free.** A row took 51 bytes where a test allows under 50. Its marks now share a column with its cause.

## A cut is its own row

At first each tick with a command copied the cuts that had aired into a list of rows, which stayed for 3 s. At 400 takes a second that is 1,200 rows, which every tick hashed and every snapshot carried.
A burst of 4,000 takes wrote 526 bytes for each, where a test allows under 500.

| option | outcome |
| --- | --- |
| Let a tick's rows share their volume, rate and first number, and hash a part in each tick | Not built. Every cut would still be in the state twice. |
| **Count a cut only when it is about to be forgotten or reshaped** | The state already keeps 5 s of cuts, and one that has aired never changes. So the list is empty, but for 3 s after a version or a start, and then it is hashed a part at a time. A router counts on from its own place. |

**A mistake.** A notice is cleared only when the state counts it, so a router that counted on from its own place gave it a new number in every tick. No unit test followed past a notice. Over 20 tests of whole shows failed.

`StrangeDisk` went when stores got show ids. A log that a release was holding back is moved aside at the upgrade, since the store then takes this show's id.

## What is left

- A cut that airs while every disk hangs is lost with the power. The restart's notice gives the span. A booking in that span is marked as off air, though it may have aired.
- A cut whose row had reached no disk is logged by the next generation. If the production is removed before it starts again, there is none.
- A booking that falls due while a generation is stalled, and then resumes, is not marked. The machine cannot tell that its ticks came late.
- A replica takes up a file when it is reloaded, and the schedule hears a tick or two later. A `show_file` notice is that much late, until a version takes effect at a frame.
- A router that restarts on a file with other cameras cannot compare it with the old one, so its outputs whose sound follows get a notice that says nothing new.
- Older releases' rows that all three routers had dropped are not doubted after the upgrade, and a rehearsal's store that first appears with the upgrade is not held back.

## Checks

`as_run_sim` plays the nodes' own code through eight faults for each seed, and a checker with none of the log's code judges every answer. Before seats, 40 seeds
had 6,595 takes, 4,791 answers that were given as whole and 1,140 in doubt, with no fault. With seats, 10 seeds had none. It found no fault in the design, only a crash
in a status that was asked for before the first show.

Once a cut was its own row, 64 fresh seeds had 11,152 takes, 8,198 answers that were given as whole and 1,851 in doubt, with no fault. `log-forgets-cuts-uncounted` is that rule's mutant.

It catches ten other mutants: nine on the first seed, and rows that wait only in memory on the 13th. Two more were not caught in the minutes that they had, and are left to
scripted tests. One prefers the row that says off air, which the checker must excuse, since it lies in a restart's unsure span. The other takes no rows from an earlier
generation's state, which matters only if a tick is saved and its row is not.

On real processes, release `d0140889` made 11 cuts: three with a router down, and five on disks with 14 MiB free. After a power cut and the upgrade the export was the same, and
again after each disk was replaced in turn. One router's store from such a run is the fixture `parked-cuts-d0140889`.

A test of the API found a real weakening. Routers pass on how far a volume has come, so another production's routers vouched for one whose own three had stopped under 2 s before.
One of its own must now answer.

Tests whose promise changed:

| test | why |
| --- | --- |
| Those that delete or put back a log | The schedule still had the rows, so the answer was rightly whole. They now let it forget first. |
| Those that give routers an earlier log | An output with no row in its schedule now gets a notice whether or not the earlier log's last row differs. They compare cuts. |
| A moved production that ends | One of its last routers is enough, since it knows that it has every number. |
| The cure for a lost log's doubt | It is to empty the desk's store, and no longer to put old routers back. |
| A booking that fell due while its production had left the show | It is logged as off air, where it was left out. |

## When a search is in doubt

A production's schedule numbers every row of its log. An answer is whole if the routers that answer have every number of that time
between them, and one knows how far the schedule had come 2 s before the request, or at the end of the search. So one dead or slow
router costs a second, and no more. A search by `production` or `output` is in doubt only for the productions that it names.

| a search is in doubt while | until |
| --- | --- |
| The production is off air, and the search reaches the time since it stopped. | It starts. Or give `until`. |
| It reaches the time before a start by an order, from where the disk that this began with ends. | Two of the routers that had seats have been heard with their own disks. An empty or restored one does not count, so if two are lost, give `since` until that time expires. |
| Rows of that time are on no router that answers. | One that has them answers. If all three have lost them, until they expire. |
| The production has left the show, and fewer than two of its routers have seen it go. | Two run together on their own disks. If the other two are lost or removed, only the time from the last tick that the third saw until then stays in doubt. |
| It began on new stores, and three of the show's other routers have never run beside its own. They might have held it before. | One of those runs. |
| An [order](../docs/moves.md#off-a-dead-hub) began it, no router knows of the [era](../docs/internals/catalogue.md#eras) before, and the search reaches back before the order. That era may never have run, as after two orders for the catalogue in a row. | One of that era's routers is in the show file and answers. Or give `since`. |

Then the status is 503, and the error names the production. With `partial=1`, all the cuts that can be had are given
instead, and `missing`, or the last row of a CSV, names each production that may lack some. The console and `framelock as-run` ask in that way,
and the command then exits with 2. If a doubt arises during an export, its last row says so and the download fails.
A production that leaves the show file together with its routers takes its log with it, so export that first.

## The log under each fault

| fault | what happens |
| --- | --- |
| A router was down, or has a new or old disk, or a day's file has gone | It copies the numbers that it lacks from the others, newest first. `as_run_copying` is 1 from a router's start until it has all that they have. It copies at most 10,000 cuts a second, so a full month takes over half an hour. Wait for 0 before replacing the next disk. |
| A production has moved to other routers | Its log [goes with it](../docs/moves.md). After an order, the new routers copy it when an old one is back. |
| A router has another show's store, such as a rehearsal's | It raises `other_show`, and no node talks to it. `framelock reset` moves that store aside. |
| A schedule has been wound back under `schedule_ahead` | Cuts that were dated ahead keep their frames and timecodes, and in JSON have `"dated_ahead": true`. They are listed just before the restart, which is where a search by time or frame finds them. |
| A file is damaged | The router renames that day's file to end in `.corrupt`, raises `store_corrupt`, and copies the day again. It reads through 30 days every two hours to find such damage. A search that fails sets nothing aside, unless a check of the whole day fails too. |
| The disk has under 64 MiB free | The router raises `as_run_failing`. At 16 MiB the log stops growing, which leaves that room to the schedules. |
| The log has stopped, or its files are slow or failing | Up to 50,000 cuts wait in the file of the schedules, in at most 8 MiB. They can be read, are copied to new disks, outlast a restart, and move to the log when they can. Later ones are kept only by the other routers. If all three have dropped some, a search of that time is [in doubt](../docs/as-run.md#cuts-that-may-be-missing). |
| All three stop, or lose power | No acknowledged cut is lost. A cut goes to the file of the schedules as soon as its frame is committed, and from there to the log within two seconds. Each output gets a [notice](../docs/as-run.md#notices). |

A production that has left the show is still copied among its three routers. If one of those has left the show file too, the routers
that work with the other two keep it as well.
