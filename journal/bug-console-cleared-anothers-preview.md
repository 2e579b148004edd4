# Choosing a layer in a reloaded console cleared another operator's preview

**Found by** the test of the console's fixes, which had caused it.

**Cause.** A tab clears what it no longer has lined up. After a reload it is a new sender, and a clear from a sender with no preview clears everyone's.

**Fix.** Where another operator has a preview, a tab clears only if it has previewed there since it was loaded, and that preview still stands.

**Test.** "choosing a layer after a reload of the page", in `console-choices.test.js`. [A later fix](bug-console-two-under-one-name.md) replaced this rule.
