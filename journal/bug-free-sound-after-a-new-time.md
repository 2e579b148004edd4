# Free-running sound stayed silent after show time went back

**Found by** the media test and the links test. A gateway locked again on an earlier time, and each sound with `timing = "arrival"` was silent for the length of the step.

**Cause.** A new lock gave each feed a new numberer, but the feed still held a block that was dated in the old time. The numberer read that first, and waited for its date.

**Fix.** A new lock drops the feeds whole, as a change of format does. That costs the frame that is arriving.

**Test.** `FreeSound.IsBackWithinHalfASecondOfANewShowTime`.
