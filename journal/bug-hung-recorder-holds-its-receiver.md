# A hung recording disk took a receiver's outputs off air

**Found by** the test of feeds.

**How it showed.** The disk of the recordings hung, and then a file was applied with `--restart`. The receiver stopped its outputs, and came back only when the disk did.

**Cause.** It killed its recorder and waited for it. A process cannot end while it is inside a write. The supervisor had the same wait for a sidecar that had fallen silent, which stopped all supervision.

**Fix.** A node never waits for a killed sidecar. At a stop, all its sidecars share one second to hang up, where each had its own. What lingers is abandoned, and reaped at a later start.
A sidecar is not started again beside its own lingering process, since each next one would hang on the same disk. `sidecar_down` stands meanwhile.

**Test.** The case `hung_recording_disk_takes_outputs_off_air`, which fails on the earlier program.

**Cost.** None on a sound disk. On a hung one a restart takes a second longer than usual.
