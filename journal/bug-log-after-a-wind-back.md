# The log lost cuts after a wind-back

**Found by** the storage test. [The cure for `schedule_ahead`](bug-cure-for-schedule-ahead.md) had caused it.

**How it showed.** A router that lived through the order logged nothing for an hour, and said that its log was whole. With a second router stopped and the third's
disk lost, 29 of 40 cuts went for good. Also, the cuts that were dated ahead were never copied, so new disks in turn lost them.

**Cause.** The log took it that time only goes on. A router followed no frame that it had followed before, and compared logs only up to the present.

**Fix.** When a generation begins at a frame that has been logged, the router follows the schedule afresh, and must copy before it vouches. Its seal goes back too.
A comparison covers all dates if it is the first with that peer, or is to make a log whole. Routine ones still leave out the last seconds, or a busy hour would be copied again and again.

**Tests.** `WoundBackLog.`.

**Cost.** After a start, a router and its peers may copy the present hour once for nothing.

**Since then.** [A frame that aired twice had one row](bug-a-frame-that-airs-twice.md).
