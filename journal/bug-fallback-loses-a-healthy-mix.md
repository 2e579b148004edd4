# A fallback took a healthy mix off air

**Found by** the test of sound and pictures, in three ways.

| how it showed | cause |
| --- | --- |
| A level on a shuffle lost the mix, or got another venue's. | The watch compared what stood on the level. That was the shuffle, before and after. |
| A mono mix under `channels = [1, 2]` was dropped. | A hold had to pass the checks of a take. |
| A commentary paused under a still, and the level went to its spare for good. | With no sound to follow, the commentary passed for the level's own. |

**Fix.** `level_sound` gives a level's source, its own sound and each channel. Recipes, holds, spares, objections, tally and the log read it.
`Switch::under` has the sound that is held under a shuffle, so the shuffle outlasts the hold. A sound is held if any of it airs. A level with no sound to follow is not dead.

**The same mistake elsewhere.** A receiver gave a receipt for a shuffle that lacked a sound, so a standby counted that sound as heard. It now gives none.

**Not built.** To name the shuffle in the fallback, and follow `Switch::lost`, gives the wrong mix after a second fallback.

**Test.** `shuffle_loses_the_mix_at_a_fallback`, `fallback_drops_a_healthy_narrow_sound`, `dead_commentary_in_a_break_loses_the_mix` and `Fallbacks.HoldASoundUnderAShuffle*`.

**Cost.** A cut and a numbered row gain a member, which is empty in older stores. Both replicas send a shuffle while one of its sounds is dead.
