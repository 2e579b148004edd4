# `token withdraw` said that a dead token still worked

**Found by** the test of the operator's tools.

**How it showed.** With a desk's store frozen, `token withdraw` there said that no desk had taken it up, and that the token still worked elsewhere. It was dead at both desks. No alarm named the disk.

**Cause.** The command goes by what the nodes have saved, and took the lack of that for the lack of a node. `tokens_unsaved` needed an error.

**Fix.** The command says what it knows: nothing has confirmed the withdrawal, and a node that runs there obeys it whatever its disk does. A save that takes 5 s raises `tokens_unsaved`.

**Test.** `TokenKeeper.AWithdrawalIsReadWhileTheStoreHangs`, for the alarm. "say so when no node takes a withdrawal up" in `tokens.test.js`, for the words.

**Cost.** None.
