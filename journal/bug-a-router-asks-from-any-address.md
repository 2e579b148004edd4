# A router asked its peers from an address that it did not bind

**Found by** the independent live test, whose relay ended on a packet from 127.0.0.1.

**How it showed.** A router asks its peers every 5 s whether it was removed. Those packets left from whatever address and interface the machine chose.

**Cause.** The search for a version shares its code with `join`, which has no show file and so no `bind`.

**Fix.** The search asks from the node's own address and interface on that path. A version that is out of date may name an address that the machine no longer has, and then any will do. The port is still one of the moment, so the tests' relays, which know only nodes' fixed ports, drop these packets as a firewall would.

**Test.** `router_asks_from_an_address_it_does_not_bind`.

**Cost.** Nothing that was measured.

**Wrong guesses.** At first only three relays were taught to drop the packets, which hid the fault.
