# Twin receivers behind published ports record and hand off nothing

**Found by** the test of hand-offs and recordings, with an nft rule in place of a container's ports. `check` passed, and the output aired. A lone receiver was right.

**Cause.** With a twin, both legs go to the receiver's outside address, and the sidecar listens on that. Its machine does not have the address, so nothing arrives.

**Still open.** No fix was tried. The sidecar could listen on its receiver's `bind`, and get its own leg over loopback. But `bind` is a machine's own setting, and these addresses are worked out from the version.

**Test.** `HandOffInTheShowFile.KnownBugAtTwinsBehind*`, which is expected to fail.
