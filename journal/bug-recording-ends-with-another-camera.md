# A removed recording ended with another camera's pictures

**Found by** the test of feeds.

**How it showed.** A source was taken out of `sources`. Its last file ended with up to 11 pictures of the next source, in 7 removals of 8.

**Cause.** Ports are dealt by place, so the next source moved to the freed port before the old recorder was stopped. A port was all that named a stream.

**Fix.** A receiver tells each recorder and hand-off its output's first name, which gives the SSRCs. It takes no other packets. A hand-off that is run by hand has only its SDP file, and is as before.

**Tests.** `Framing.AnotherOutputThatIsGivenThePortsIsPassedOver`, and the case `removed_recording_ends_with_another_camera`, which fails on the earlier program.

**Cost.** One comparison for each packet.
