# Cuts of sound were listed as cuts of the picture

**Found by** the trial of the console in a browser. The engineer's table had no sound at all. After F5, a breakaway to the sound that was
already heard read as a cut to the camera, and a return to Follow read as a breakaway.

**Cause.** The log holds what a cut left on air, not what it named, and the page worded that as if it were the command.

**Fix.** Logged cuts are worded as what they are: "sound 1 carries", "(unchanged)", or "no change to what is seen or heard". The table has
the sound.

**Test.** The first two of `tests/node/console-truth.test.js`.

**Cost.** The log still cannot tell Follow from a breakaway. That needs a new format on disk.
