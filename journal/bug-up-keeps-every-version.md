# `up` keeps every version

Known from the reviews. Six files took `up`'s board from 52 kB to 348.

**Cause.** The board is only appended to, so that a paused node holds no lock.

**Fix.** Whoever posts a version frees the pages before the newest. A reader looks again after it has read.

**Test.** `up_keeps_every_version`.

**Cost.** None.
