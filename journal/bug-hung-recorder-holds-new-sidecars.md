# A recording that was moved off a hung disk never began

**Found by** the test of feeds.

**How it showed.** Neither the new recorder nor any later hand-off started, and no alarm stood.

**Cause.** A new sidecar waited until every old one had ended, since it may need their ports. [One inside a write](bug-hung-recorder-holds-its-receiver.md) never ends.

**Fix.** An old one counts as gone once it has been killed, a second after it was told to stop. If it still has a port, its successor tries again under `sidecar_down`.

**Not chosen.** To start the new one at once. After any plain edit it would find its port taken for a moment, and raise a false alarm.

**Test.** The case `hung_recording_disk_keeps_new_sidecars_from_starting`, which fails on the earlier program.

**Cost.** None.
