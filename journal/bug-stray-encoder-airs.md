# A stray encoder aired as the camera

**Known** from [rtp-senders](rtp-senders.md), and shown by the connectors' test in two ways. The time-outs below have [since been deleted](sender-proved-gone.md).

## After a gateway's restart

**Cause.** The gateway forgot who held each input, so the first whole frame won.

**Fix.** It notes the holders in a file beside its last good show file, from a thread of its own. After a start, another port on the holder's
machine waits 250 ms, and another machine 1 s. A file that is missing or damaged names nobody.

**Not built.** Barring other machines for good would keep an encoder that was swapped overnight off air.

**Test.** `Senders.AStrayGainsNothingByTheGatewaysRestart` and `Senders.AnotherTakesOverAfterTheGatewaysRestartIfTheHolderHasGone`.

**Cost.** A source that has moved while its gateway was down airs that much later.

**Left.** A stray still wins if the camera is away for that second. Data is not waited for, since a cue would be lost.

## In the camera's pause

**Cause.** A new port on the holder's machine, while the holder is silent, is packet for packet what an encoder's restart looks like.

**Wrong guess.** That nothing could tell them apart. The packets cannot, but the machine can: a restart closes the old port, and a pause does not.

**Fix.** The gateway sends an empty datagram to the old port. If ICMP says that it is closed, the new one airs after 250 ms. Otherwise it waits 10 s, under `rtp_two_senders`.

**Not built.** To require `sender` with a port would refuse most shows, and keep every encoder that restarts off air.

**Test.** `stray_airs_in_a_pause` and `Senders.ANewPortWaits*`.

**Cost.** Behind a firewall that drops either packet, a restart on a new port costs 10 s.

**A regression,** found by the test of the media fixes. Linux sends one peer six such answers at once and then one a second, so 16 streams that restarted together took up to 10 s. Loopback has no such limit, and hid it.
A machine that has closed three ports within 6 s is now taken to be restarting all that have stopped. Test: `restarted_encoder_of_many_channels_waits_10_s`.

**Left.** A pause of over 10 s looks like a restart behind a firewall. An encoder that has ended, and a stray that then starts, look like any restart. `Senders.KnownBug*` shows the first. Data is not asked about, since a cue cannot wait.

**A connected socket passed for closed,** since the question came from another port. The test of the media fixes found it. The gateway now asks from the input's own socket, and reads the answer from that socket's queue of errors. It costs one more system call for each read, in the second after a question.
Tests: `stray_airs_in_the_pause_of_a_connected_encoder` and `AskingAPort.*`. A socket that is connected to a multicast group still passes for closed, since no packet can come from a group.

The test of that fix found two more. An input at a broadcast address got no answers either, so a restart cost 10 s. That regression is mended: `restarted_encoder_to_a_broadcast_address_waits_10_s`.
A wildcard input asks from the address that its route gives, which may not be the one that the encoder called: `stray_airs_at_a_gateways_second_address`. That is open. It needs the called address of each sender, from `IP_PKTINFO` on every packet, and was not built.
