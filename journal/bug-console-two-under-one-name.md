# A console clears the preview of another under its operator's name

**Found by** reading [an earlier fix](bug-console-cleared-anothers-preview.md).

**Cause.** A clear from a sender with no preview clears everyone's. A tab sends one whenever all that stands is under its operator's name.

**Tried.** In `994f9d63` and `14042dd7` a tab first previewed the dropped camera again, so that its clear was its own sender's. But it went by its own view, which is late.
The test of the console showed that it then wiped another operator's newer preview, from 80 ms away, and with no race on a split screen. That is worse, so both were taken out.
A real fix needs the sender in a router's view, and so a new wire format.

**Tests.** The two "under the same name" in `tests/node/console-choices.test.js` are expected to fail.
