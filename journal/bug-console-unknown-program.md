# A desk with no routers broke the rows

**Found by** the trial of the console in a browser. Rows said BREAKAWAY that had none, one lacked FROZEN, and the page threw TypeErrors.

**Cause.** Such a desk reports an empty program, and null for each sound level. The page counted layers by the program, and took null for a
breakaway.

**Fix.** Layers are counted by the show. A layer that is not known reads "as it is", and null is no breakaway.

**Test.** The last of `tests/node/console-truth.test.js`.

**Cost.** None.
