# A receiver in a read-only folder wrote no SDP files

**Found by** the test of recovery.

**How it showed.** `rtp_out_setup`, and no file in the state folder.

**Cause.** The `sdp` folder was moved only when the show was read again, for a host name or an own setting.

**Fix.** It is moved in the plain show too.

**Test.** The case `read_only_receiver_writes_no_sdp`. **Cost.** None.
