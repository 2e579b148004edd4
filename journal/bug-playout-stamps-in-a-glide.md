# Sound with stamps of playout was broken while a delay glided

**Cause.** [Such stamps](real-equipment.md#stamps-of-playout) follow the delay, which glides by a tenth of a period in each frame. At 50 frames a second, the stamps jumped by 96 samples between frames.

**No stamps can mend it.** The device plays 48,000 samples a second, each within a few milliseconds of its packet. If the delay grows by 100 ms, it plays 4,800 more samples than were captured.
So samples must be made up or left out.

**Fix.** Packets are counted on the clock of playout, and each frame is stretched to its slot: it is played from its start and, shifted, up to its end, and the one fades into the other.
That needs nothing of other frames, so twins make the same bytes.

**Not built.** Resampling would put the pitch a tenth out. A glide slow enough to hide that would take minutes.

**Test.** `PlayoutStamps.LeaveNoHoleOrClick*` and `PlayoutStamps.AreTheSame*`. Nobody has listened to it. Some pitches will waver, as the two copies meet out of phase.

**Coded sound** cannot be stretched, and AM824 was silent for the glide. `apply` now refuses a new delay or `window_ms` for such a stream: `Reload.NoGlideSilencesCodedSound`. The cost is that the change must be made off air.

**Left.** A window that the file does not set follows the replicas. To refuse that could keep a production on a dead hub.
