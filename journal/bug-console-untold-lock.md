# A broken lock went untold

**Found by** the trial of the console in a browser.

**How it showed.** Its holder was on the wall, or at another address.

**Cause.** The amber bar is in the gallery, and the list of her locks died with the page.

**Fix.** The header repeats the bar on other pages, and the list is kept in the tab's storage.

**Test.** `tests/node/console-words.test.js`

**Cost.** Nothing that was measured.
