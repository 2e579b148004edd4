# A removed receiver sent again after a reboot

**Found by** the test of the operator's tools.

**How it showed.** It stopped with status 2. At its next start it sent its slate to the output's address for good, under its successor's SSRC.

**Cause.** A removed node dropped its version and kept nothing else. With no version it ran on its old copy of the file, and took no notice of being told that it was removed.

**Fix.** It saves the removal in its home. At a start it then asks the routers before it opens any port, and stops, waits or takes the version that has it again.

**Test.** `removed_receiver_sends_again_after_a_reboot`, `removed_hub_sends_black_after_a_reboot`, `removed_node_starts_when_no_router_answers`.

**Cost.** A node that is added again, and keeps its old copy, waits until a router answers. One that has lost its disk, and whose copy names no version, cannot be told from a new machine. It runs with `no_version` until it is stopped or added.
