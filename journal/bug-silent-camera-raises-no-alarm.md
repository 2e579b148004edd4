# A cut to a camera with no sound raised no alarm

**Known** from [the console's trial](console-trial.md). Viewers heard silence, and `/health` passed.

**Cause.** Routers send silence for a level that has no sound to follow, and a receiver cannot tell that from the silence under a still.

**Fix.** Routers raise `sound_missing` for a level that follows a camera on air which has no sound for it.

**Test.** `SoundLevels.AreSilentUnderTheRoutersAlarmOnACameraWithoutSound`.

**Cost.** A show that means such a level to be silent has the alarm too. `framelock check` has always warned of it.
