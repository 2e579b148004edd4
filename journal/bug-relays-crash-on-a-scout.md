# Two cases crashed now and then in their own relay

**Found by** running all the cases side by side.

**How it showed.** `KeyError: '127.0.0.1'` in the relay, after which the case blamed the program.

**Cause.** The relays tell nodes apart by their source addresses. As read, the packet was a node's question about its version, which leaves from a socket that is bound to no address.

**Fix.** The relays drop what comes from an address that they do not know. No limit or timing changed.

**Test.** `symmetric_route_blamed_on_a_queue` and `woken_replica_waits_for_its_venue`.

**Cost.** Those cases do not exercise that question.
