# The tiles went blank when a venue was added

**Found by** the trial of the console in a browser. On the page of all venues, adding, removing or renaming one left no tiles, and the
number keys did nothing.

**Cause.** The tab remembered its page by the title, which lists the venues.

**Fix.** It remembers the ids of the page's cameras, and shows the page that has most of them. Tiles count as moved by their ids too, so
a plain rename refuses no press, and a swap of two names that leaves the captions in place does.

**Test.** "the page of all venues keeps its cameras when a venue is added" in `tests/node/console-choices.test.js`.

**Cost.** None.
