# Restored stores reported a stop that never was

**Found by** the test of the operator's tools.

**How it showed.** Two routers' stores were restored in turn, on air. An incident said that the show had been off air since the backups.

**Cause.** A router notes each second that it runs, and reports the time since its last note when it starts. A backup has an old note, and two such reports overlap.

**Fix.** A store that finds itself to be a copy drops its note. A snapshot cannot tell, so an outage also begins no sooner than a peer that ran all the while missed that router.

**Tests.** `restored_stores_report_a_stop_that_never_was`, `OldPulses.*`.

**Cost.** A show whose stores are all copied to other disks while it is stopped gets no incident for that stop.
