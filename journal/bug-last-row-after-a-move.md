# After a move, the log's last row named a camera that was not on air

**Found by** the test of stores and upgrades.

**How it showed.** A production moved while its old routers were off, and began on its initial cameras. When their log was copied later, it ended on their last cut, with no notice after it.

**Cause.** A replica compared the air with its own log once, while that was still empty.

**Fix.** It compares again after each copy from one of the old routers. That costs one read for each output.

**Test.** `MoveToNewMachines.TheLastRowNamesTheAirOnceTheOldLogHasBeenCopied`.
