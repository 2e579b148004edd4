# A process that restarts recalls its show time

**The problem.** A node that starts while all its paths are slow cannot tell a queue one way from a longer route, so it [goes by its host clock](bug-start-behind-a-queue.md). With a wrong host it locked half the queue out,
and split screens mixed instants. That was called unavoidable, and for the probes it is. But the node had known the time a second earlier, and its restart threw that away. A restart may cost time, and not a right answer.

| option | wrong host, queue one way | wrong host, longer route |
| --- | --- | --- |
| As it was | half the queue out | right, but slow |
| Never lock while in doubt | dark until the queue drains | dark until someone edits `delay_ms` |
| Note how far the host is out | right, unless the host has stepped since | the same. It spoils the start of a host that has just been mended |
| **Note show time against the monotonic clock** | right | right, and quick |

Only the last was built. The monotonic clock runs on through a restart, and nothing steps it.

**The rule.** The noted time takes the host's place as what slow paths are judged against. It is never a source, so it cannot start a show or outvote a host. It is used only if:

- paths of their usual speed had borne it out. Otherwise an error from behind a queue would outlive the restart that used to cure it;
- its error, growing by 15 ppm, is still under the 2 ms of a lock, which is about two minutes;
- the probes allow it, since the show may have started again on another time.

A first draft kept the kernel's id of the boot with the note. That is not needed: after a boot the note is out by the length of the last one, which the probes do not allow.

**Tests.** `Clock.AProcess*`, in the simulator. The three that restart a node fail without the rule, and the other three check when it must not apply. It has not been tried behind a queue on real processes.
A simulated node with no disk forgets the note, so the clock's earlier scenarios are as strict as they were. One with a disk keeps it even through a power cut, since its monotonic clock runs on.

**Cost.** Each node saves a small record every 10 s, off its control thread.

## What cannot be helped

**A first start behind a queue.** A probe's four times are the same if the way out is `d` longer, the way back `d` shorter, and the node's clock `d` further off. So the probes fix the offset only to within half of what the round trip
exceeds the file's. With no noted time and a host that may be wrong, nothing else is known. To refuse would keep every venue whose route has really grown off the air, and would still not cover a lopsided route of the usual length.

**A show that began on a wrong time.** Take one show whose hosts are all an hour ahead at its start and are put right on air, and another whose hosts are right at its start and step an hour back. Shift the true time by an hour,
and every clock reading and packet of the two is the same. Any rule that follows the hosts in the first, or refuses bookings there, does so in the second, where it harms a sound show. Only a clock that is trusted more than the hosts could tell, or a person.
