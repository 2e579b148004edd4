# A multicast output left by the wrong network, and read as live

**How it showed.** A receiver started before the plant's route was there. Its group went out by the uplink for good, with no alarm.

**Cause.** The socket is bound to the address that the routing table gave, so that the SDP's source filter is true. Linux then sends a group by that address's interface, and no send fails.

**Fix.** With each status, the sender asks the routing table again, and opens its sockets anew if the address differs. The SDP file follows.

**Not built.** Listening to netlink would be quicker, but is one more socket and parser for a quarter of a second.

**Test.** `Destination.FollowsItsGroup*`.

**Left,** and [mended since](send-only-to-your-own.md). Until the route comes, the group leaves by the default one. Nothing tells that from a plant that is routed so: give the output an `interface`.
