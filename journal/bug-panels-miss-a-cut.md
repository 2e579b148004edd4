# Panels missed a cut that aired ahead of a cold connect

**Found by.** The test of connectors.

**How it showed.** An operator's camera aired for 36 frames, and no panel heard.

**Cause.** The acknowledged connect was laid over all that aired before it.

**Fix.** That ends when another's cut airs on the level. Panels hear of that cut, and of the connect again when it airs.

**Test.** The case `panels_miss_a_cut_behind_a_cold_connect`.
