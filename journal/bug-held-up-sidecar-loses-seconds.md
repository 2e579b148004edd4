# A sidecar that was held up lost seconds, with no alarm

**Found by** the test of feeds. A stop of 3 s cost a recorder and a hand-off 150 frames each.

**Cause.** The framer took a backlog of over a second for a break, and skipped to the present.

**Fix.** It skips only what it lacks, and counts that under an alarm. The spooler would then have dropped the burst as too long a queue, so it now also asks how long the queue has waited. A hand-off is live, and still skips, under `hand_off_slow`.

**Test.** `Framing.WhatWaited*`, and `held_up_sidecar_loses_seconds_with_no_alarm`.

**Cost.** The backlog is in memory until it is written.
