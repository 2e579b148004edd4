# A router read a slot from before its log

**Found by** `make asan`, in most simulated tests. No release had it.

**Cause.** The fix for [an odd router](bug-odd-router-stops-takes.md) worked out whether a slot is open before the test that its tick is in the voting range.
Just after a start, that tick is before the log's first. The value was then thrown away, so no optimised test could see it.

**Fix.** A slot that is not in the log is not open.

**Test.** `MemberTest.*` under `make asan`.

**Cost.** None.
