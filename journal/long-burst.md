# A long burst stops nothing

## The problem

400 takes in one second had been tested. 400 a second for 5 to 15 s, which is within every documented limit, had not. A test of 3.0.0 on seven shared cores found:

| at 400 takes a second | cost | cause |
| --- | --- | --- |
| A desk stops for 14 s, and goes on | 50 to 524 repeats on a production that nobody cut | Its 5,600 takes went out at once, each in a train of eight, and again after 100, 300 and 700 ms. |
| Two disks hang for 16 s | 148 to 299 repeats | Each arrival walked the 4,000 commands that were decided and not yet saved. |
| A router stops for a second, ten times | 92 to 124 repeats | Each tick encoded the whole state for its checksum, so routers had no time to spare. |
| No fault | Tally and `program` up to 12 frames late | A view held five seconds of cuts, and was paced by its length. |

They have one cause: work followed what was remembered, and not what was new.

## How it was measured

`bench/long_burst.py` plays all three stalls each minute, and checks each answer against the as-run log. It ran on six cores of a 32-core virtual machine on which builds kept the load
between 60 and 200. Nodes had real-time priority. **Each row is one run of a minute, and builds were not alternated**, so a few points mean nothing.
This machine is quicker than the one that found the faults: 3.0.0 lost only one frame on it. So the figure that tells is how full the fullest router's control thread is.

| build | mean while routers stop | mean while disks hang | worst second | lost frames |
| --- | --- | --- | --- | --- |
| 3.0.0 | 45% | 53% | 70% | 1 |
| decided commands wait apart, in [the queue](commands-expire.md) | 40% | 39% | 53% | 0 |
| and records are Protobuf, which made the checksum dearer | 50% | 50% | 70% | 0 |
| and the checksum, the window, changes of views and tally | 29% | 28% | 38% | 1 |
| **and a short cut list** | 20% | 20% | 35% | 0 |
| the same, but for the checksum | 51% | 47% | 64% | 0 |
| the same, but for the cut list | 28% | 29% | 34% | 0 |
| the same, but for views, which are also sent whole | 22% | 21% | 38% | 0 |
| the same, but for the window's limits | 19% | 19% | 39% | 0 |

The frame in the fourth row was lost as a router stopped, at a load of 84 to 144, and was not traced. Ten minutes, on the build just before the last review, had 241,889 takes, no wrong answer
and no lost frame. The mean was 19%, and the worst second 39%, as the desk woke. The four scripts that had found the faults passed on that build, in one run each.

With seats and the [numbered log](numbered-log.md#a-cut-is-its-own-row), one run of a minute on eight cores, at a load of about 100, had means of 22% and 22%, a worst second of 38%, and no lost frame or wrong answer.

## The checksum

| option | why not, or why |
| --- | --- |
| A running hash of the batches | It checks only consensus, and not the machine or its memory. |
| Containers that keep a sum of their entries' hashes | Every change to a cut would have to go through them, and bad memory under an old entry would never show. |
| A different slice of the state in each tick | Routers would agree in all the ticks that miss the difference, so a dispute would come and go. |
| **All that can still air in each tick, and a running hash of the past in the state** | Built. |

The machine folds each answer and cut into the hash as it joins the past, and reads 128 entries of each kind again in each tick. The hash is part of the state, so a difference stays, and a router that joins inherits it.
The checksum walks the state's members by reflection, and names only those that it leaves to the hash. So a new member is covered with no work.

**Cost.** In a full state, bad memory under an old answer, turn or cut is found within 50 ticks, and not in the next. A retry in that second could get the damaged answer. Bookings are still read in each tick, since they can air.

## The window

A desk lets 1,024 takes be undecided at once, so that a whole rundown still goes in one flight. Three things had to go with it.

- **Routers say what is decided.** With two hung disks nothing is answered, so a window of unanswered commands would fill in 2.5 s, and pictures would wait for a disk. The word goes only after 100 ms, so a calm show sends none.
- **Expired commands have their own small window, and no order.** Only routers know whether a numbered one had been obeyed, so it must go. But it can change nothing, so no fresh take waits for it.
- **A sender's first eight may pass,** or one flood would hold up every operator of the desk.

Commands that go in one turn now share trains. Limiting the rate was set aside, since it does not slow down when routers do.

**Wrong guess:** that the window's limits would show in the control thread. With shared trains and a cheap queue they do not. What they gain is fresh takes: in the 6 s after the desk woke, 2,798 were obeyed
with them, 2,403 without, and 2,314 by 3.0.0. In the simulator, a router held 3,217 commands of a backlog of 4,000 without them, and under 250 with them.

Commands still share a socket with the schedule's reports. What keeps them from crowding those out is that each desk's are bounded, and that a copy costs a lookup.

## Views

A router sends what has changed since its own last word, with a digest that is a sum over the view's parts. Three routers send, each skipping different ticks, so a change names no base: the desk takes whichever gives the digest.
If none does, it asks for the whole, and keeps the changes that pass that on its way. A rundown needs no separate journey any more.

A shorter history was set aside. A cascade's tally needs up to the longest delay of it, and by arithmetic even 200 ms would make a view of 14 kB, which is paced at 56 ms.

The gain is in time, not work. With whole views, 7 of 12 takes in `InFlight.ABurstHoldsUpNoViewOfATake` were missing from the view just after their answers. With changes none is, and on real processes ten takes of ten had their lamp and `program` on time.

Tally for venues read the same five seconds, once for each gateway. It now reads only the cuts that can light a lamp. With eight venues following it, the control thread
was 27% full while routers stopped, and 40% without this.

## The cut list

Nobody had named this one. Once the checksum was gone, the profile's top was the copy of five seconds of cuts that is made for the workers at each arrival of a take. It now has half a second behind and four ahead.

**A mistake,** caught by reading: counting back from the present alone would have let a schedule that is far ahead of show time air its oldest cut.

Long events and a desk that is cut off are [taken up elsewhere](wrong-answers.md#two-leads-from-the-long-burst).

## Not done

- A snapshot is still encoded on the control thread, once in each few seconds of a burst.
- A diverged router can still air a wrong cut, since it sends a frame as it commits the tick, before any peer's checksum can come. Waiting for one would add a hop to every lead.
