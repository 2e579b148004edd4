# An NMOS activation that a full disk dropped was made at a restart

**Found by.** The test of control clients.

**How it showed.** An alarm said that it was not made. The next restart moved the output.

**Cause.** It was dropped in memory, and stayed in the file.

**Fix.** The request is on the disk already, so it is made at its time whatever the disk does. Dropping it for good would need the very write that fails. A failed save is tried again each second, under `nmos_store`.

**Test.** `NmosSender.AScheduledActivationIsMadeOnAFullDisk*`.
