# Links

Every node needs to send small messages to others on every path, to know which paths work, and to be sure that nothing
it acts on is forged or replayed. At ten times Kestrel there are some 6,000 venue-to-router links, nearly all idle, and
any of them may be needed at once. The code is in `src/link`.

## Freshness with no handshake state

A counter window stops replays only while the recipient remembers it. After a restart, a recorded command would be
new again. Timestamps in show time cannot help, since the clock itself runs over these links.

So each packet echoes a **stamp** of its recipient: the recipient's random session, and a reading of its monotonic
clock. A packet is fresh if the session is this run's and the reading is under 10 s old. An authentic packet that is not
fresh changes nothing, and gets a challenge that echoes its own stamp. That is the whole handshake. It is one round
trip, it needs no memory at the answering end, and any packet can begin it, so a restarted node is found by its
peers' ordinary traffic.

- A run's window may be forgotten after 10 s of silence, because all that it sent is stale by then.
- Only four runs of one name are kept. Pushing one out would open a hole, so it raises the oldest stamp that an
  unknown run may echo.
- A paused process reads packets whose arrival times are seconds old, perhaps after a poll has forgotten their window.
  Freshness is therefore judged by the latest time that the node has seen, and arrival times serve only to measure.
- A message goes to every run that is being heard, so a zombie learns from the schedule that it has been replaced.

What remains: someone on the way can hold a packet back for up to 10 s, as a slow path can. It is still delivered once.

**A wrong guess.** Addresses were first learnt from the newest fresh probe. The replay test then moved a desk's address
to the replayer's, by accident: it replayed packets that were still on their way, and won the race. A run that has been
seen at its listed address now stays there (72555cb). A venue behind NAT has no listed address, so whoever can copy its
probes and deliver them sooner can still draw that path's traffic away, for as long as they keep winning.

## Probes

Each end probes at its own pace, and each probe answers the other end's last, as in BFD. Request and reply would need
twice the packets for both ends to know the round trip.

| link | pace on each path | a dead path shows after |
| --- | --- | --- |
| active | 40 ms | 130 ms and the jitter |
| [steady](ten-times.md), or to a timekeeper once settled | 500 ms | 1.6 s |
| idle, 4 paths | 2 s | 6.5 s, or 170 ms and a round trip once it becomes active |

**What failed.** In the first version (da41848) a probe stated its sender's present pace, and an end that had missed one
asked for a quicker pace. When the quick spell ended, the peer still expected it, missed a probe, and asked again. An
idle link never settled, and a link that nobody kept never fell silent.

| simulated | first version | pace as a promise (72555cb) |
| --- | --- | --- |
| packets a second on an idle link, both ways | 26 | under 6 |
| the same, 10 s after both ends let go | 35 | 0 |
| looks at which a healthy idle path was down, of 24,000 (0.5% loss in runs of 4) | 73 | 0 |

Now a node slows down only after saying so four times, and a missed probe sets a flag that asks for one answer at once.

Calls to a peer that had never answered also went at the link's own pace. When 184 real nodes started on one machine and
the link emulator fell behind, they and their challenges were most of 212,000 packets a second, and kept it behind. They
now back off to one in 500 ms.

Gaps vary at random by a fifth, or a 40 ms probe would meet the same part of every second frame's burst. Probes wait for
a beat of 7 to 105 ms, by their pace, so that one wake-up sends many.

## Paths that drop big packets

Padding an ordinary probe would make a narrow path look lossy, and a cut look narrow. A full-size **filler** goes just
before a small probe that says so. Five probes in a row without their fillers mean a narrow path, and a cut loses both
and proves nothing. Messages are cut to 1,200 bytes, so they still use such a path. Fillers were at first one probe in
four, which was a fifth of all idle packets. They are now one in six, and the first miss starts a quick exchange.

## Long messages

They leave 16 fragments a millisecond, which fits a stock socket buffer, and short messages pass them. Reassembly was
first limited to 16 messages, and lost 457 of 1,000 under 150 ms of jitter at 1,000 a second. The limit that matters is
bytes (8 MiB a run), and the count is now 256. Nothing is resent here: each topic repeats its own state.

## Cost

Simulated, with 80 venues that each keep 80 routers, 12 hubs and a drill's jitter and loss, packets sent each second:

| | every node probes every timekeeper quickly (ebf8267) | now (7f25dfd) |
| --- | --- | --- |
| all nodes, first 4 s | 251,000 | 212,000 |
| all nodes, settled | 56,000 | 44,000 |
| a venue | 285 | 209 |
| a router | 308 | 225 |
| a timekeeper | 1,866 | 1,802 |

Real processes on loopback, with one output a production at 0.1 Mbit/s. The figure is the control thread's share of one
core, the schedule and media requests included, as the median over 10 s of one run on a busy 32-core machine:

| | 8 venues, 9 routers | 80 venues, 78 routers |
| --- | --- | --- |
| venue | 0.6% | 1.4% |
| router | 1.6% | 2.9% |
| timekeeper | 1.9% | 5.9% |
| receiver | 0.6% | 0.9% |

So this cost is small, but it does grow with the show: a router's with the venues that its productions may use, and a
timekeeper's with the number of nodes.
