# Data within the limit was dropped whole

**Found by** the connectors' second test. 3,640 bytes in five packets aired nothing, under an alarm that they were too many.

**Cause.** `ancillary::join` packed whole payloads, so five that were each over half full stayed five.

**Fix.** It packs ANC packets one by one.

**Test.** `DataIn.FiveHalfFullPacketsAreJoinedIntoThoseThatAFrameMayHave`.

**Cost.** None.
