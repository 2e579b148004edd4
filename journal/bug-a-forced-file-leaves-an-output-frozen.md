# A forced file left an output on the camera that it had removed

**Found by** the test of the record.

**How it showed.** An output was on camera 3. A salvo that would have cut it away, and another output to camera 3, was due within a delay of `apply --force`, which removed camera 3. The salvo was called off, and the output repeated until someone cut.

**Cause.** Each output was swept in one go: its cuts were cancelled, and then it was cut away if need be. The rest of each broken salvo was called off only afterwards, so the sweep had relied on a cut that then went. The rule that a salvo goes whole had brought this in.

**Fix.** Three passes over all outputs: cancel, call off the rest, cut away. `Adopt` and `Review` share them.

**Test.** `Adopting.CutsAwayFromACameraThatOnlyACalledOffSalvoWouldHaveLeft`.

**Cost.** Nothing that was measured.

**A lead that [proved true](a-sweep-is-final.md).** An operator who cancels such a booking, within a delay after the forced file, may leave the output on the removed camera too. `camera_removed` would stand.
