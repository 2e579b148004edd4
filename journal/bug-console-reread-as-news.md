# A tile was refused after the operator's own change of page

**Found by** the second console test, with no fault or reload. Of 30 returns from another window by a click on a page's tab, 12 had the next tile refused.

**Cause.** The focus has the pages read again, and each answer was a new list, so it counted as news. [The guard](bug-console-pushed-aside.md) then took the
operator's own click, in the same update, for a move that nobody had asked for.

**Fix.** The list is replaced only if it differs.

**Test.** "a change of page moves no tile unawares" in `tests/node/console-choices.test.js`. **Cost.** None.
