# A rename left a hole in a recording

**Found by** the test of hand-offs and recordings, in plain use. Each of 6 renames with `id` lost 17 to 54 frames, with no count or alarm.

**Cause.** A recorder's command had its source's name, and a receiver replaces a sidecar whose command has changed.

**Fix.** The command has only the table's folder. The receiver tells the recorder its source's name, with the show time that it already sends. A new name begins a new file at the next frame.

**Tests.** `Files.GoOnInAnotherFolder*` and `Recorder.IsTheSameProcess*`.

**Cost.** None. A new `folder`, `file_minutes` or `keep_free_gb` still starts another process, and nothing counts the frames between the two.
