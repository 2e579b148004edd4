# Networks as plants and clouds have them

Twelve situations from other products' bug reports were set up in network namespaces. 3.0.0 failed eleven, and the twelfth raised no alarm. [Slewed clocks](slewed-clocks.md) have their own entry.

## A hub behind port forwarding

Such a firewall gives a random port to a flow that begins inside. If the router called first, the venue learnt that port, and sent media to the one above it, where nothing is forwarded. There was no picture.

| option | result |
| --- | --- |
| Always send media to the listed address | Not built. A router that has moved to another machine would get none until every node had the new version. |
| Keepalives from every worker, as for a venue's receiver | Not built. It is a stream for each pair of workers, for a hub whose ports are known. |
| Go on calling the listed address while the peer is heard elsewhere, and move there once it answers | Chosen: two conditions, and no new message. The camera airs. |

Probes use only the control port, so no probe can show that a media port is shut. Both ends already count media on each path, so `path_blocked` is 4 s of sending, on a path that is up, with no word of an arrival. It also
stands when no report comes at all. It does not take the path out of use, since only media can show that it has opened again.

## Two carriers and one route

With an address for each path and no `interface`, 21.0 MB left by the first carrier and none by the second. Binding each socket to its address's interface unasked would mend that, and would cut off a machine whose addresses are
on `lo` or which routes by rule. So the node asks the kernel for the real route and raises `shared_carrier`, and `check` warns where the file shows it.

## The source address

A wildcard socket answers from the address that each peer called, and else sends from its listed address if the kernel takes that. The first design learnt addresses at every wildcard socket. That would have kept a venue that dials
out on its old uplink's address after its route had moved, so only a listed end learns. `IP_FREEBIND` lets IPv6 send from an address that has floated away, so wildcards no longer have it.

## A tunnel

GSO cannot fragment, and newer kernels say `EMSGSIZE` where the fallback waited for `EINVAL`. A monitor behind an MTU of 1,420 got no packet, and now gets 24,001 in 3 s, which is all. RTP also no longer sets "don't fragment", for tunnels whose ICMP is lost.

## Containers

A lack of real-time priority is a line in the log and a metric, and no alarm: it is how anyone first tries the program, and `/health` would always fail there. Throttling is an alarm, since it has already stopped the node.
It is read from both versions of cgroups, and was tested on files of their form, not under a real quota.

## Mismatches with specifications

| what | verdict |
| --- | --- |
| IS-04: no DELETE at a stop | Mended. Children go first, and after 0.3 s only the node, which takes the rest with it. |
| IS-04: a refused node was sent again each second | Mended. It waits for a change or a reload. 404, 408, 409 and 429 say nothing of the body, and back off as 5xx do. |
| IS-05: `source_port` was 0 | Mended by one fixed, shared port. The kernel's choice is known only after the activation has been answered, and not at all to the twin. IS-05's default of 5004 would take packets from a listener on the same machine. |
| BCP-006-01: no profile, level or sublevel | None. "The Unrestricted profile is indicated by omitting this attribute", and that is the true value: an output cuts between any cameras of its format, and to stills that claim no profile. |
| An SDP file kept version 1 | Mended, by comparing with the file on the disk, so that it outlasts a restart. The show's version would miss a change of route, and a time would differ between twins. |
| RFC 8331: F = 0b01 was aired | Mended. The packet still counts for its sequence number and marker. |
| SW-P-08: no names updated | Mended, with the layout that Companion's module reads. The specification itself was not at hand. |
| systemd: a refused reload succeeded | Mended by `framelock reload`, whose signal is answered. `Type=notify-reload` needs systemd 253, and Debian 12 has 252. Running `check` first would miss a refused bundle, and block one behind a stale file. |
| `::` also takes IPv4 ports | `check` now knows. `IPV6_V6ONLY` would have broken desks and cameras that listen on both by one address. |
| IPv6 zones are refused | Left. `interface` says the same, and is a machine's own setting, as a zone must be. |

## Single faults that are left

- **A cut link to a hub that only receives.** To lose no frame, a copy must always go round by a third hub, and the window must cover both legs. That adds a far copy for each output and moves playout later, which `survive = "hub"` avoids. It was not built.
- **Lamps blink when a twin gateway is cut off.** It cannot tell its own cut from the whole venue's, since twins have no control link. Staying silent would end the blink, and leave a stale red whenever both are cut off, which is worse. It needs word over their LAN.
- **Lamps stay lit after a lone gateway's crash,** until it restarts. A second process could put them out, but not when the machine dies. It was not built.
