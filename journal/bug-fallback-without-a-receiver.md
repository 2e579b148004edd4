# An output fell back because its receiver was away

**Found by** the media test. With a healthy camera, an output went to bars 11 s after its receiver died, or when the receiver started that much later than
the routers. The as-run log blamed the camera.

**Cause.** `when_to_fetch` took the earliest time at which any receiver would need the frame. A router forgets a silent receiver's link after 10 s, and the
earliest of no times was "never". Neither replica then fetched its shares, so both reported the camera as missing.

**Fix.** With no receiver in reach a replica fetches at once, as it does for any receiver that gives no receipts.

**Test.** `Fallback.IsNotMadeWhileTheReceiverIsAway`.

**Cost.** Both replicas fetch the frames of an output that nobody receives.
