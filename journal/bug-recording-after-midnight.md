# At 59.94, the recording that began at midnight was 6 frames out

**Found by** the test of long running and upkeep.

**How it showed.** On about half of all days the file was tagged `00:00:00;05`, and its second picture was the real `00:00:00;00`. An editor counts on from the tag.

**Cause.** A file began at the first frame after midnight. Drop frame starts its count at the first *pair* after midnight, and the frame between has one of the old day's spare labels.

**Fix.** A file also ends where the count starts afresh, and that frame stays in the old day's. So a file no longer runs across midnight when `file_minutes` does not divide a day.

**Cost.** One more file a day for such lengths.

**Test.** `Files.BeginWhereDropFrameStartsItsCountAfresh`, on eight days and two lengths.
