# A restarted desk could not read a retry by the file of its first try

**Found by** the test of clients and connectors.

**How it showed.** `unknown`, with every router running: for a dated take of a renamed camera, and for a booking by timecode after a new `fps`, which restarts each desk.

**Cause.** A desk kept its former files only in memory.

**Fix.** It saves each version that it leaves, without stills, and reads those of the last 65 s at a start. A timecode is read at that file's rate. A dated command is read only by files of the present rate, since its date may be a frame.

**Tests.** The cases `dated_retry_after_a_rename_is_unknown_at_a_restarted_desk` and `retry_by_timecode_is_refused_after_a_new_rate`.

**Not built.** A fingerprint of the request's text would serve a desk that never had the old file, which still answers `unknown`. But it would match no answer that was stored before the upgrade.

**Cost.** One more record in a desk's home, and up to eight more files to read at a start that follows a change.
