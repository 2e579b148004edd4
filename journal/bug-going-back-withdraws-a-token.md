# Going back a release, and upgrading again, withdrew a token

**Found by** the test of a chief engineer's work.

**How it showed.** An `--undated` token worked on 6.0.0, and on 5.0.0 after going back. After the second upgrade it got 401 for good.

**Cause.** 5.0.0 saved its copies without the members that it did not know. Two sets of rights for one token count as an edit, which withdraws it.

**Fix.** A copy that only lacks `undated`, `endings` or `series` takes them from the other, as it already did `expires`.

**Test.** `Succession.ATokenOutlastsACopyThatAnEarlierReleaseSaved`.

**Cost.** Adding or deleting one of those members by hand no longer withdraws the token. Whoever can edit that file can issue any token anyway.
