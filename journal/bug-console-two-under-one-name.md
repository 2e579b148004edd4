# A console cleared the preview of another under its operator's name

**Found by** reading [an earlier fix](bug-console-cleared-anothers-preview.md).

**Cause.** A clear from a sender with no preview clears everyone's. A tab sent one whenever all that stood was under its operator's name.

**Fix.** A tab clears only a camera that it has dropped and that still stands, or a preview that events have yet to tell of. It first previews that camera again,
so that the clear is its own sender's and touches no other layer.

**Tests.** The two "under the same name" in `tests/node/console-choices.test.js`. **Cost.** One more command for each clear.

**Left.** If both preview the same camera, neither can tell whose stands. A router's view names the operator and not the sender, so that needs a new wire format.
