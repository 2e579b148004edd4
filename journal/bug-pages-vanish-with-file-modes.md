# Pages vanished from a store whose file modes had changed

**Found by** the test of the operator's tools.

**How it showed.** A store was restored from a backup that had not kept file modes. The schedule and log came back. Pages read as empty, and the next edit overwrote them.

**Cause.** They were read as secrets are, which refuses a file that others may read, and any refusal counted as damage.

**Fix.** They are read whatever their modes, like the schedules and log beside them. They are still written for their owner alone.

**Test.** `PagesOfAnOperator.OutlastABackup*`.

**Cost.** None.
