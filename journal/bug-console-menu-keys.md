# Down changed the production

**Found by** the console test. The menu of productions keeps the focus once it has been used. Down, meant for the next output, chose the next production,
and the keys that followed cut there.

**Cause.** Arrows were left to any menu that had the focus. Home, End and letters changed it too.

**Fix.** In the gallery, no key changes a menu that is shut. Space opens it, and it then has the keys.

**Tests.** The two of the production's menu in `tests/node/console-choices.test.js`. They run in Chromium only.

**Cost.** One more key to change the production without a pointer.
