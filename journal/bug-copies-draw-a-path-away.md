# Copies draw a path away

Known from the reviews. Copies of a node's packets that came first drew its path to the copier, if the node gave only `bind`.

**Cause.** The newest probe, or the first copy of a keepalive, set the address.

**Fix.** One probe from two addresses is the sign of a race. Both then get an address check, and for 5 s the path moves only to an address that returns one.
Raced keepalives go by the host that the link has checked. To check every new address first would have cost each move of a NAT a round trip.

**Test.** `Refusals.CopiesDrawNoPath*` and `Refusals.CopiesOfKeepalives*`.

**Cost.** A new kind of control packet. The first copy still has the path until its original comes. A copier that passes the checks on, and was there first, cannot be told from a NAT.
