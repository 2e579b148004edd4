# The page editor saved by name

**Found by** the console test. Two cameras swapped names while the editor was open, and the page was saved with the other camera.

**Cause.** The editor kept the names of when it opened, and the API knew pages only by name.

**Fix.** The API gives and takes a page's cameras by id too, so no rename on the way matters. The editor keeps ids, and its rows follow the names in place.
A ticked camera that leaves the show is unticked, and the editor says so.

**Test.** "a page that is being edited keeps its cameras" in `tests/node/console-choices.test.js`.

**Cost.** Answers about pages have one more field, `ids`.
