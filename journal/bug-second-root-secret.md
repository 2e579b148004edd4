# `secrets` draws a second root secret for a founded show

**Found by** the test of the operator's tools. An engineer had the file, the show's key and a token, and added a venue. `secrets` and `apply` passed, and the venue could not join.

**Cause.** Any folder with no bundle gets a new secret. That is how a new show gets its first, after its key has been drawn.

**Still open.** No fix was tried. The note of the founding could tell the two apart, but a folder that was given only the key lacks that too.

**Test.** `Secrets.KnownBug*`, which is expected to fail.
