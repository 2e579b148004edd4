# An SRT listener let in its old passphrase, or none

**Found by** the test of feeds, and by the comparison of the code with libsrt's manual.

**How it showed.** After the file was changed, the new passphrase was refused, and the old one got the programme. With `enforced_encryption=0` at both ends, a caller with none aired.

**Cause.** The file was read once for each call, and a listener's call lasts until someone gets in. The option was passed on as it stood.

**Fix.** The file is read all the while that a call is awaited, and again once it is made. If it has changed, the call is dropped and begun afresh. With a passphrase, encryption is always enforced.
A call that is already up runs on, so that changing the file takes nothing off air.

**Tests.** `LivePassphrase.*`. Both failed without the fix. They are live, since a call has a real deadline. Under ThreadSanitizer they passed, but it reported three of libsrt's own locks as taken in a cycle.

**Cost.** A waiting sidecar reads a small file a hundred times a second.
