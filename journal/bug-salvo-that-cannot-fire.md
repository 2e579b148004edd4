# A salvo passed `check`, and could never be fired

**Found by** the test of control. A named salvo had 64 outputs, and one of them had a follower.

**Cause.** The desk counted followers towards the 64, and the show file's reader did not.

**Fix.** Neither does. The limit is on what a client names. Counting them in the reader too would have refused a file that may be in force, which every node reads as it starts.

**Test.** `WidestSalvo.*`.

**Cost.** A command may list as many outputs as its production has, where it had 64 at most.
