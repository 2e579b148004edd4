# A time zone made every router discard the as-run log

**Found by** the test of long running and upkeep.

**How it showed.** Under `right/Europe/London`, a row's `time` was 27 s before its timecode, a search by time found nothing, and after a restart all three routers renamed their days to `.corrupt`.

**Cause.** glibc's `gmtime` and `timegm` apply the local zone's leap seconds. Midnight became 23:59:33, so each file was named for the day before, and was opened again with a wrong start. Its rows then failed their checksums.

**Fix.** `time/calendar.h` does dates by `std::chrono`, and no node or command calls the C library's calendar for UTC any more. That covers the log's files, the API's times, searches, certificates, `token list` and `reset`.
Lines of the node's own log stay in local time, as `date` gives it, and a drill reads them back by the same rule.

A router looks once for files that were misnamed. Each file says the times of its rows, so one whose rows are all of the next day is renamed, newest first. If that day has a file already, the rows are merged into it.
Files that 6.0.0 has already set aside are whole: taking `.corrupt` off their names brings them back.

**Cost.** Each day's file is opened twice at a start. A search's time must now have a year of four digits, and no spaces.

**Left.** If the zone was changed during a day under an earlier release, one file has rows of two days. It is set aside as damaged.

**Tests.** `AsRunFolderTest.IsTheSameUnderATimeZone*`, `AsRunFolderTest.FilesThatSuchAZone*`, `Requests.TimesAreOfUtc*`. They make their own zone file, and assert that it moves `gmtime`.
