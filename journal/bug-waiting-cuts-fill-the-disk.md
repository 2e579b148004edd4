# Waiting cuts used up the schedules' room

**Found by** the storage test.

**How it showed.** With the log stopped at 16 MiB free, and 16 sound levels on each output, every take was `unknown` after about 35,000 cuts.

**Cause.** Waiting rows were limited by number, and each spelled out all its names. They share the schedules' transaction, which failed with them.

**Fix.** The records of waiting rows spell each name once between them, so such a row takes under 50 bytes. They stop at 8 MiB. A limit alone
would have broken the promise that 50,000 outlast a restart. The earlier form is still read, and is rewritten at the start.

**Tests.** `ParkedRows.`, and `SoundShow.HasTheLogThatWasGiven` for the earlier form.

**Cost.** A new form of record, in store format 4.
