# SRT calls failed or lost packets on a sound line

**Found by** the check of the code against its outside sources. A name's first address alone was called. A long latency overflowed the receiving buffer. libsrt capped a hand-off at 1 Gbit/s, and takers before SRT 1.3 need to be told who sends. An option out of range passed `check`.

**Cause.** libsrt's defaults were taken on trust.

**Fix.** Each address is tried. `SRTO_RCVBUF`, `SRTO_MAXBW` and `SRTO_SENDER` are set. `check` and the alarm name an option that is out of range, and a version in force is still read.

**Test.** `srt_camera_airs_what_it_was_sent --long-latency`, `hand_off_calls_only_a_names_first_address` and `HandOffInTheShowFile.WhatCannotWork*`. No taker before 1.3, and no stream of over 1 Gbit/s, was tried.

**Cost.** A camera's buffer may grow to 190 MB, if its latency needs that.
