# Each machine had its own idea of UTC, and only of the present one

**Found by** the test of long running and upkeep.

**How it showed.** A desk whose kernel put TAI 36 s ahead of UTC booked a second early, with no alarm. Across a leap second, a booking for `00:00:05:00` aired at `00:00:04:00`, and a cut that was logged as `23:59:43:17` became `23:59:42:17`.

**Cause.** Every conversion asked the local kernel for today's figure, whatever the frame.

**Fix.** The figure is a function of time, and belongs to the show. The timekeepers exchange their kernels' figures and announcements once a second. When most have a new figure, each notes it with its moment.
Other nodes ask for the notes as often. All save them, and merge them by union, so they outlast disks that are lost in turn. A host with another figure raises `host_clock`.

A leap that most kernels have announced is used at once for frames to come. A change that nobody announced holds from when it is seen, so frames that have had timecodes keep them.
Only reports from 5 s after the last change count in a vote. Otherwise two old reports would outvote the change that a third had just told of.

| option | why not |
| --- | --- |
| Take any figure under 37 for 37 | It mends one case, and breaks a show whose hosts all have 36 and a right UTC |
| tzdata's `leap-seconds.list` | It is as old as each machine's packages, and wrong for hosts that smear |
| The figure in each row | A change of format, and it does nothing for bookings or searches |
| In every probe | The history does not fit, and a new desk needs it |

**A wrong turn.** Other nodes first asked only every 5 s, and a timekeeper agreed on the announcement one round after the figure. The unit tests passed, and the finder's script, which books as soon as the show is live, did not.

**Cost.** A new topic, with a question and an answer a second between each node and each timekeeper that it has a link to. One new record, which older releases ignore.

**Left.** A booking that is made before the kernels know of the leap, usually before its last day, keeps its frame. A desk that has never had an answer goes by its own kernel, which is for a second or two.
Recorders and `ntp-64` cameras go by their host's figure, under that alarm. The simulator does not run this exchange, so it is tested alone.

**Tests.** `LeapSeconds.*`.
