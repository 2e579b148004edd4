# A salvo was disarmed in silence

**Found by** the trial of the console in a browser. After F5, or a look at another production, Space cut one of its three outputs alone.

**Cause.** The salvo was not stored with the previews, and a change of production emptied it and chose the first output.

**Fix.** It is stored with the tab. Each production keeps its own salvo, output and layer.

**Test.** "a salvo outlasts a reload of the page, and a look at another production" in `tests/node/console-choices.test.js`.

**Cost.** None.
