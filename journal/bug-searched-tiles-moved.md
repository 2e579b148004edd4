# The tiles of a search moved unguarded

**Found by** the test of the console's fixes. A reload of the show reversed the cameras, and a direct cut 100 ms later aired another one.

**Cause.** A search read the new show's cameras at once, so the tiles before and after a change looked the same.

**Fix.** It reads the cameras that the pages were made from, at no cost. **Test.** "the tiles of a search are guarded", in `console-choices.test.js`.
