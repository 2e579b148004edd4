# Use aired a layer that nobody had lined up

**Found by** the trial of the console in a browser. After a take of both layers and a preview of layer 2 alone, a second operator pressed
Use and took. Layer 1 cut back to its old camera.

**Cause.** A take leaves the old program on preview. The tab dropped that from layer 1, but sent null for it, which to the schedule means
"leave it". The schedule was suspected first, and does as its manual says.

**Fix.** Whenever a tab drops a layer, it clears its preview in the schedule and then sends what is left. It does not if another operator
has replaced that layer.

**Test.** "what a take left on one layer is not offered with the next preview of another" in `tests/node/console-choices.test.js`.

**Cost.** One more command. If the camera that is chosen is the one that the take had left there, it has to warm again.

A preview whose layers two operators had chosen was also all credited to the later. `previewed_by` now names each, joined by " + ".
