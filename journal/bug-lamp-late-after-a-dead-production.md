# A lamp turned red a second late

**Found by** the test of clients and connectors.

**How it showed.** A production had died with that camera on air, and another took it.

**Cause.** The desk had stopped repeating red, so the lamp had timed out, but it saw no change to send.

**Fix.** A lit lamp is sent as soon as the desk is sure of it again.

**Test.** The case `lamp_is_late_for_a_camera_that_a_dead_production_had`.

**Cost.** Nothing that was measured.
