# Each node follows host names by itself

## The problem

With its name servers silent, a gateway of 3.0.0 took 20 s to come back from a crash, against 0.4 s. An unknown name stopped every node. And once DNS had moved two routers, each reload was refused with
"change one at a time", which nobody could then obey. Putting the addresses in the agreed version mended none of these, since each node still read its own file, and looked its names up, at each start.

## Options

| option | result |
| --- | --- |
| A time limit on the look-up, and no more | Not enough. Each start would still pay it, and a container that comes back at a new address would need an apply. |
| A node with the show's key makes a version when DNS changes | Not built. The key is seldom on a running machine, and the routers that must agree are the ones that have moved. |
| Each node takes whatever DNS says | Not built. One bad zone, or a captive portal at a venue, would take every link away at once. |
| Each node asks in the background, and moves only from an address that is silent | Chosen. |

A version's addresses are now only one more answer, which serves a machine that has no DNS. They obey the same rule, so `apply` may leave moved names out of "one at a time": no router restarts for an address that its machine lacks.

The first idea was to keep an address while anything answered there. Three routers on one machine would then never have parted. So the show is read with the move, and the nodes whose addresses differ are the ones that are asked about.

A name with no address gets a stand-in from a reserved network, to which nothing is sent. "No address" already means a node that dials out, and every reader of the show would have needed a third case.
The stand-in is IPv4, so a node on an IPv6 path still needs its name to be known once.

`getaddrinfo` cannot be interrupted, so each question has a thread that nobody joins. A resolver library would have missed `nsswitch.conf`.
