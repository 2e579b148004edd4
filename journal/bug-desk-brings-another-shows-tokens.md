# A machine that joined brought another show's tokens

**Found by** the test of the operator's tools.

**How it showed.** A desk's machine had served another client's show. Once it had joined, that client's token cut at every desk.

**Cause.** `tokens.json` names no show, and a router or desk passes on all that it lists.

**Fix.** If all that the machine has run is of other shows, `join` sets the file aside, keeps its withdrawals, and says so.

**Test.** `TokenFiles.AFileThatIsSetAside*`.

**What stays.** A machine that is given its bundle by hand keeps its file. It cannot be told from one that was handed this show's file too, as tokens for `'*'` are meant to outlast `apply --new`.
