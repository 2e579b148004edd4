# A search with impossible times misled

**Found by** the trial of the console in a browser. From after Until gave "None.". A year of five digits threw, 1960 asked for a zone, and
old messages stayed.

**Cause.** The form checked nothing.

**Fix.** The fields have limits, and Until may not be before From. A search clears the last messages.

**Test.** "a search with times that cannot be meant says which" in `tests/node/console-truth.test.js`.

**Cost.** None.
