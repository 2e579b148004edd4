# One silent level of several shows only on its meter: no fix

**Open.** A level that lacks its sound, or whose sender is off, already reads SILENT, and one with [no sound to follow](bug-silent-camera-raises-no-alarm.md) raises an alarm. What is left is a level whose frames all come, and hold silence.

**Tried.** Calling an output SILENT when any level is, and not only when all are, mends `AirOfSound.KnownBug*`. But that test's frames are also those of a commentator who
closes the microphone for half a second, or of a spare level. The console would turn red for those, on a healthy output. It was not kept.

**Why no rule can do it.** A sender that has failed to silence and one that is muted send the same bytes, for as long as either lasts. Only someone who knows that a level must never be silent could tell them apart, and the show file does not say.
