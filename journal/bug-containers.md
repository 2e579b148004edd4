# In containers, an update stops the show and nothing is recorded

Found by the test of upkeep, which followed the manual.

**Cause.** It gave `/live` for readiness, and a router is live before it votes. A recorder's SDP file went beside the read-only show file.

**Fix.** `/ready` passes once a router votes in each of its seats. Where `sdp` cannot be made beside the show file, it is in the state folder.

**Test.** `rolling_restart_by_live_stops_the_show`, which now asks whichever probe the manual names, and `container_records_nothing`.

**Cost.** None.
