# "Not live" and "(view only)" were false

**Found by** the trial of the console in a browser. It showed after a sign-in with a token for another production, and on the wall after the
chosen production had left.

**Cause.** Both were judged by the gallery's production, even if the token could not see it, and on every page.

**Fix.** A new token that cannot see the chosen production gets its own first one. The wall and the engineer's page go by all productions.

**Test.** "a token for another production finds its own" in `tests/node/console-choices.test.js`, and "the wall is live" in
`tests/node/console-truth.test.js`.

**Cost.** None.
