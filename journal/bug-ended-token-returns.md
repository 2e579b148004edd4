# An ended team's token cut the next team's production

**Found by** the test of a chief engineer's work. The order with no note was a known issue.

**How it showed.** A token that got 401 cut again after `apply --new`, or after an order from a folder with no note. And the token of a production that ended under 5.0.0 cut the next of its name.

**Cause.** A token holds how many productions of its name had ended. Each of these read a count that it did not have as zero.

**Fix.** A token's counts hold only within a **series**. A folder's second show begins another. So does a forced order that lacks the newest version, unless the node that has it reports the same `show_endings_hash`.
A name that any file but the first brings counts as having ended once, and a token that is issued ahead for it says so.

The test of this fix found that it broke a token that was issued before the founding, for a production that a later file brings. The founding now notes such names from the folder's tokens.
One that was issued before the founding on another machine must still be issued again.

**Test.** `Succession.*`, `ReusedNames.ATokenOfAProductionThatEndedUncounted*`, `EarlyToken.*`, `LiveApply.BecomesAnotherShow*`, `LiveRestore.ThatIsForced*`, and the mutant `tokens-outlast-their-series`.

**Cost.** A new series ends live tokens that name a production too. Both commands say so first. A token that an earlier release issued ahead, for a name that the show had never had, must be issued again.
Nothing in a saved token tells it from one whose production ended under 5.0.0.
Versions and tokens have one more member each.

**No fix.** If a name was taken again under 5.0.0, the two teams' tokens are alike in all that was saved but their operators' names.
