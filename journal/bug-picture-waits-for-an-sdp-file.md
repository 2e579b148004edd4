# Outputs stopped while the disk of their SDP files hung

**Found by** the operator's test. A reload added an output while that disk was frozen. The one on air sent 9 frames of 150, with no alarm.

**Cause.** The thread that sends RTP wrote the files.

**Fix.** Another thread writes them. A write that takes over 2 s raises `rtp_out_setup`, as one that fails does.

**Test.** `LiveDestinations.NoPictureWaitsForAnSdpFile`.

**Cost.** One idle thread for each worker. A stream's first packets may leave before its file is there.
