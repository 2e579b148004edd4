# A replica that has been stopped waits for its venue

**Found by** the test of the media. A woken replica lacked 2 or 3 frames when the other stopped 0.11 s later.

**Cause,** as read from the code: a gateway sends to it again only once it is heard. That came with [an earlier mend](bug-cameras-sent-to-a-dead-router.md), which stays, since its bug cost frames at one fault.

No fix has been tried. The case `woken_replica_waits_for_its_venue` is expected to fail.
