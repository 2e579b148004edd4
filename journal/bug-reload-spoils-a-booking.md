# An allowed reload spoiled a booking, a breakaway or a twin

**Found by** the operator's tests. A reload gave a booked camera another format, or dropped a booked still, and the booking froze the output. It swapped two sound levels that had no `rtp`,
and the breakaway moved. It unpaired twin receivers while the first was dead, and the routers shut the survivor out.

**Cause.** Only a source that left the production counted as dropped. A level was known only by its address. Nothing looked at a receiver's key.

**Fix.** An output also loses a source whose format is no longer its own, and a still that leaves its fallbacks. The routers are asked about those as about any other. A level with no address is
known by its settings. A file is refused if every receiver that goes on sending an output would need another secret.

**Test.** `Verdict.*`, `CameraRemoval.CoversAFormatThatABookedCameraWouldLack`.

**Cost.** A pair cannot end on air on its second twin.

Levels with no address that were swapped and edited in one reload still passed, since that looks like two edits. So such a level may now change only in a reload that changes no other
of them, and adds none: `Verdict.SoundLevelsThatAreSwappedAndEdited*`. Two real edits take two reloads.

The test of the core then swapped such a level with one that had an address, and gave that a new port. The breakaway aired on the wrong level, since only places with no address were counted.
A place with an address now counts too, if it takes the level's settings: `Verdict.ASoundLevelWithNoAddressDoesNotSwap*`.
