# A key pressed a tile or row that had just moved

**Found by** the trial of the console in a browser. Just after a reload reversed the cameras, 2 and Space aired another camera. Down chose
another output.

**Cause.** Only direct cuts, and clicks on rows, were checked.

**Fix.** Previews and arrows are checked too. A refusal alone would let the Space that follows air the older preview, or cut the older
output. So a refused camera empties the preview, and for a second after a refused output nothing is cut.

**Test.** The two tests of what has "just moved" in `tests/node/console-choices.test.js`.

**Cost.** For a second after such a reload, a preview must be pressed again.
