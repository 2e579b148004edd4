# A late twin spoiled recordings and hand-offs

**Found by** the test of clients and connectors. It came with the fix that merges only legs that agree, and was never released.

**How it showed.** With the twin's link a second late, a recording broke into 47 files in 16 s, with pictures under wrong frame numbers.

**Cause.** `LegMerger::is_first_copy` had come to need a call of `compare` before it. `Framer` made none, so it took every packet twice.

**Fix.** `Framer` needs nothing else of `LegMerger`. It now keeps the header of the last packet with each sequence number. The only other caller does call `compare`.

**Test.** `Framing.ATwinThatIsFarBehindDoesNoHarm`, and the case `late_twin_leg_spoils_a_recording`.

**Cost.** None.
