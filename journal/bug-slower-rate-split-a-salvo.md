# A slower frame rate split a booked salvo

**Found by** the check of clients' records. After a restart from 50 to 25 fps, a salvo's outputs were booked on two frames, and a cancel called off one of them.

**Cause.** Cuts that met on one frame were moved on, output by output.

**Fix.** Takes are renumbered whole, in their order. Each gets the first frame from its own that is after the earlier cuts of all its outputs.

**Test.** `Retiming.MovesASalvoAsAWhole`. **Cost.** The salvo's other outputs cut a frame later too.
