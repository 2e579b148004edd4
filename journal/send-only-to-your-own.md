# A receiver sends only to what is surely its own

## An NMOS address

**The problem.** A silent receiver counted as sending nothing, so two that could not hear each other both accepted one address, and the device got two streams: `receivers_apart_send_to_one_address`.
[The earlier rule](nmos-one-owner.md) chose that, since to refuse would stop all rerouting beside a dead receiver.

| option | verdict |
| --- | --- |
| Refuse every change while any receiver is silent | It stops even a switch-off. |
| A register at the routers | A connection would depend on the hub, and be less safe than the show file's address. |
| **Refuse only a new address, and let the file give a receiver ranges for which it need not ask** | Built. Each receiver notes a request before it asks, so of two grants one would have seen the other. |

Both twins of a pair must answer. One may have accepted an address and died before it told the other.

This deleted passing over, the background search for those passed over, and the message that a receiver is back. A change that takes no new address now asks nobody, where it took half a second beside a dead machine.
Requests that queue behind one that found a receiver silent are judged without a wait of their own.

**Wrong guess.** That `AddressHold` and giving way could go too, since no address is granted twice. Two ways in are left. A disk that goes back lists an address that was given up: `LiveNmosNeighbours.OneThatReturnsWithAnOldDisk*`.
And a twin is not waited for, so it wakes with an old stream at an address that now has another: `woken_twin_sends_to_an_address_that_was_given_away`. With the hold taken out, over 100 stale packets reached the device in two runs of three. Both stay.

**The show file's address** stays its receiver's while the stream is off, since the stream can come back there with no request. A loan would have to be saved, told to the twin and called in.
The fault was only that the refusal said "already sends". It now says "reserved", unless the other receiver has said that it sends there.

**Cost.** Without `ranges`, no new address can be had while another receiver is down, nor one that was given up by switching its stream off.
To keep that one reserved would stop the usual way to move a device between healthy receivers, which is to switch one sender off and connect another.

## A twin's connections

A gateway knew its twins only from the shows that it had run. One that was down while a twin was added, connected and removed took that twin's file, and listened at the wrong address.
The file now names the gateways of its own show, and none of those inherits it. A file from an earlier release names none until it is saved again, so the gateway's own record is still used too.
`gateway_that_was_down_takes_a_removed_twins_connection` fails on 5.0.0.

## A group's network

A group with no route of its own left by the default one, which is mostly the uplink. The receiver now asks the kernel which entry matched. If that is only the default, and another interface could carry groups, it waits.

| which interfaces count | verdict |
| --- | --- |
| Those with an address | A plant that is late has none yet, and that is the very case. |
| All | Tunnels and `ifb` devices are on many machines that have one network. |
| Those that can carry multicast, up or down | Built first. A receiver with one network went dark at its next restart, since it had an idle `docker0`. |
| **Those, less bridges, tunnels, the ports of the routed interface, and veths with no address** | Built. A machine with a spare physical port needs `interface`, and the alarm says so. |

IPv6 gives every interface `ff00::/8`, so that counts as a default too. A stream that NMOS moves is bound to the source that the control system was told, which would have tied a group to the uplink. It is no longer bound to a source that was itself a guess.
Tests: `Destination.*` and `NmosSource.*`.
