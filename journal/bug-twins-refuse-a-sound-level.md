# At twin receivers, an output with a hand-off cannot gain a sound level

**Found by** the test of hand-offs and recordings, in plain use. `apply` refused, since an address that the file never names "would move".

**Cause.** The second twin's ports follow straight after the first's, so a new level shifts them.

**Still open.** No fix was tried. Dealing each stream's two legs side by side would mend it, but would move the first twin's ports when a twin is added. The ports need to be pinned in the version.

**Test.** `HandOffInTheShowFile.KnownBugAtTwinsIts*`, which is expected to fail.
