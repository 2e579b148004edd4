# An older preview undid its sender's newer one

**Found by** the test of the new rules for order. Preview 3 had `only_own`. Preview 2 came after it and replaced it, and the take aired the older camera.

**Cause.** A console [repeats such a preview by itself](bug-green-lamp-on-anothers-preview.md), and a repeat must not overtake an operator's take. So none was noted as its sender's last command, even if it replaced the output's preview.

**Fix.** One that stands is noted like any other. One that is kept beside another's has a record of its own, which overtakes only previews.
Noting just the first kind would have left an older preview free to replace the second.

**Test.** `Previews.OneThatIsOnlyItsSendersOvertakes*`.

**Cost.** Up to two more records on an output for each sender of side previews.
