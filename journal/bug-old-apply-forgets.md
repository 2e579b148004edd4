# One apply by an old program moved panels' numbers, and revived tokens

**Found by** the test of a chief engineer's work.

**How it showed.** The nodes ran 6.0.0, and an engineer's machine still had 5.0.0. After its `apply` of a comment, source 4 cut another camera, and an ended production's token cut again.

**Cause.** A program decodes the version in force, skips the members that it does not know, and signs the rest.

**Fix.** An approval names its signer's wire version. `/v1/versions` refuses an earlier one, for a change and for an order, and says what to install. Saved versions have zero there, which is not encoded, so their signatures hold.

**Test.** `LiveApply.TakesNoFileFromTheProgramOfAnEarlierRelease`.

**Cost.** Engineers' machines must be upgraded with the nodes. The approval has one more member.
