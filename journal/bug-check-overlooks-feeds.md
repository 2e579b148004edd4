# `check` overlooked hand-offs and recordings

**Found by** the test of upkeep. It left a hand-off's port out of those to open, and passed `~` in a recording's folder.

**Cause.** Its lists were older than these features.

**Fix.** Both are listed, with rendezvous ports and passphrases' files. `check` also names what a sidecar would refuse as it started.

**Test.** `check_leaves_out_srt_ports`, `check_passes_a_tilde_in_a_recording_folder` and `HandOffInTheShowFile.WhatCannotWork*`.

**Cost.** None found.
