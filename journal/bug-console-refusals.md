# Three answers told too little

**Found by** the trial of the console in a browser. A refusal had the time of the desk's death. L on another's lock named nobody. A sign-in
at a paused desk never ended.

**Cause.** The page's time of day was the desk's last word. Locks skipped the step that names holders. The sign-in had no timeout.

**Fix.** The page counts on while the desk is away, names the holder, and gives a sign-in 5 s.

**Test.** "while the desk is paused" in `tests/node/console-truth.test.js`, and "a lock names its holder" in
`tests/node/console-choices.test.js`.

**Cost.** None.
