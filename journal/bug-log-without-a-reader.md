# A log that had lost its reader ended the show

**Found by** the test of the operator's tools.

**How it showed.** Under `framelock up | tee`, `tee` ended. At the next line of the log, such as for one router's death, `up` died and took every node with it.

**Cause.** Nothing ignored `SIGPIPE`. Under systemd it is ignored by default.

**Fix.** `up` and the nodes ignore it. Commands such as `as-run | head` still end by it.

**Test.** `LiveUp.StaysOnAirWhenNothingReadsItsLogAnyMore`.

**Cost.** Lines that nobody reads are lost without a word.
