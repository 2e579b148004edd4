# A copy that was only refreshed passed for an edit

**Found by** the test of the fixes to a machine's own settings.

**How it showed.** A router moved by `apply`, its machine was given the file in force, and it moved back. At its next start it went to the address in between.

**Cause.** The copy was compared with its own last reading, and had matched a version only while nobody looked.

**Fix.** At each new version, a copy that equals the last one counts as read.

**Test.** The case `stale_copy_brings_back_an_old_address`, which failed without the fix.

**Cost.** None.
