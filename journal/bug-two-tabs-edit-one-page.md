# Two tabs that edited one page lost an edit

**Found by** the test of the console. Two tabs had the editor open on one page. Each ticked a camera and saved, both said that it was saved, and the first
camera was gone. A new page could also replace another tab's of the same name.

**Cause.** A save replaces the whole page, and the editor made it from what the tab had read up to a minute before it opened.

**Fix.** Save first reads the pages again. If the name is now taken, it refuses. If the page has changed, it ticks both edits and asks for a second press.
Merging without a word would be quicker, but the order of a page is the order of its keys, and two edits together may pass 24 cameras.

**Test.** "two tabs that edit one page" in `tests/node/console-director.test.js`.

**Cost.** One more request for each save. A save that is [held up after that reading](bug-late-save-of-a-page.md) is refused too.
