# Withdrawals did nothing after the secrets folder moved

**Found by** the operator's test. After a reload with a new `secrets`, `token withdraw` edited the new folder, and the token went on cutting.

**Cause.** `TokenKeeper` kept the folder that it had started with.

**Fix.** It follows the show's. Asking for a restart was the other choice, and would have left the same hole until that restart.

**Test.** "follow the secrets folder when a reload moves it", in `tests/node/tokens.test.js`.

**Cost.** None.
