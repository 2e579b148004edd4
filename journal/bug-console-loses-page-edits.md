# The page editor lost a deleted page, an order and a gap

**Found by** the trial of the console in a browser.

**How it showed.** A deleted page could not be brought back after a reload. A merge of two tabs dropped a new order. A rename closed the gap of a removed camera, and so moved the keys.

**Cause.** The deleted page was in one tab's memory. The merge always took the other tab's order. The API could give a gap but not take one.

**Fix.** It is kept in the browser, the order is that of whoever changed it, and an edit may have null.

**Test.** `tests/node/console-words.test.js`

**Cost.** A gap that has been saved no longer fills by itself if the camera returns.
