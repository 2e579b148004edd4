# Stills aired early after two files, and slowly after a start

**Found by** reading.

**How it showed.** A router kept two files' stills, and took the newest for any other. It made them one at a time, however many were on air.

**Cause.** Both were simplifications.

**Fix.** It keeps each file's for 12 s after the next has come. It makes up to eight that are on air side by side.

**Test.** `StillsTest.OneThatIsOnAirWaits*`, which was expected to fail. `StillsOfSeveralFiles.*` tests a new function, and so was not seen to fail.

**Cost.** A start may use eight cores for a moment, and a burst of files holds their pictures until the next.
