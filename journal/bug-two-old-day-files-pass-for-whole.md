# Two old day files passed for a whole log

**Found by** the storage test.

**How it showed.** After an orderly stop, today's file was put back to an earlier copy at two routers, and the third stayed off. The export lacked three cuts, and passed for whole.

**Cause.** A [seal](bug-two-sound-logs-were-refused.md) counted if the hour of its last cut had any row.

**Fix.** The router looks for that very cut.

**Test.** `KeptLog.DisksWhoseLogsHaveBeenPutBackWithinTheHourDoNotVouch`.

**Cost.** One read for each production at a start.

**Since then.** [Earlier days are checked too](bug-a-lost-day-passes-for-whole.md).
