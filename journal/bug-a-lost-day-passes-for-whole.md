# Two routers that had lost a day vouched for their log

**Found by** reading [the mend of the seals](bug-two-old-day-files-pass-for-whole.md).

**How it showed.** An earlier day's file was deleted at two routers, and the third stayed off. The export lacked that day, and passed for whole.
So it did if today's file was put back while the last cut still waited in the file of the schedules.

**Cause.** A seal was checked only against its last cut.

**Fix.** A router keeps an inventory in the file of the schedules: how much each day has held. The survey that it makes at each start compares them.
No seal counts until then, and if a day has shrunk, all are dropped. A day leaves the inventory before it expires.

**Tests.** `KeptLog.DisksThatHaveLostAnEarlierDay*` and `KeptLog.DisksWhoseLogsHaveBeenPutBackDoNotVouchThough*`.

**Cost.** One read of the hours' sums after each write to the log, and one small save at most every 2 s while there are cuts. The record is new, and the format is the same.

**Limits.** The inventory is up to 2 s behind the log. A file that is deleted under a running router is missed at its next start.
