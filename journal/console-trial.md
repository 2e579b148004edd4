# A trial of the console

## The question

The console and the incidents passed their own tests. Would they mislead someone who knew only the manual?

## The method

The show had 192 cameras with long names at 8 venues, 3 hubs and 30 outputs with sound, at 29.97 frames a second and 0.2 Mbit/s. One venue had twin gateways
and one hub twin receivers. One production spanned the hubs, and one camera was ffmpeg's RTP. Its 25 nodes and Chromium ran on four cores, in a network
namespace where nftables could drop packets.

As a director: search, a personal page, takes, both kinds of salvo, bookings, a breakaway, listening, a lock, the wall, a reload, two other desks, and a tablet
either way up. As an engineer: 33 faults, mostly of about 12 s. After 1.5 s and 9 s, and again once a fault was undone, the headers at two desks and
`framelock incidents` were compared with what had been done, and at 9 s `framelock status` too. The faults were chosen before any source was read.

| fault | done to |
| --- | --- |
| killed | a router, two routers, a venue, a camera, a receiver, one twin and both of each kind, a desk, a hub, a router with a venue, two hubs' receivers |
| paused | a router, a twin gateway, a venue for 12 s and for 1.5 s, a receiver, a desk, a hub |
| cut off | a router, a venue both ways and one way, a receiver, a desk, a hub, one path, a venue from one hub, two hubs from each other |
| other | 10% loss on a path, a venue and a receiver restarted at once, a cut to a dead venue, a cut to a camera with no sound |

Every kill of 12 s gave one incident with the right cause, and times good to about a second. So did every cut, but for the words in finding 4.

## What misled, and is mended

The worst comes first. Findings 1 to 3, 6, 7 and 9, and the cause in 4, were tried again on the running show. All have a test, but for the hub's name in 6.

| | what happened | what was said | the mend |
| --- | --- | --- | --- |
| 1 | A twin gateway was paused for 11 s, at no cost. | Nine routers had been down since the show began, for "about 159630 frames on 30 outputs". Earlier, true incidents were swallowed. A paused hub gave 13 incidents. | A node forgets a peer after 10 s of silence. It then dated the outage from when it had first wanted the link, and so outweighed all other witnesses. It now remembers when it last heard the peer. |
| 2 | The link between two hubs was cut, or only a desk's. Viewers lost nothing. | "10 of 10 outputs OFF AIR", beside an incident that cost "nothing on air". | NO REPORT, if the desk reaches no router of the receiver's hub either. |
| 3 | A receiver with no twin was stopped for 0.7 s. Ten outputs stopped with it. | "No incidents." An alarm needs a second, and is looked for once a second. | Its peers time the gap between its two runs: "Restart of frankfurt/receiver", about 230 frames. |
| 4 | A venue lost its link to one hub. | The cause was "frankfurt/desk does not answer", and the remedy did not say to cut away. | It names both ends, says that neither is down, and says to cut away if outputs are hit. |
| 5 | A venue was down for 12 s, and an output stayed on its fallback. | Afterwards, "Venue down" for 103 s. | The cause says how long it lasted itself, and what the rest was. |
| 6 | A path lost 10% for 11 s. | It was lossy and "loses 0.8%", the last figure of a falling estimate. A second incident of no length said that it was full, "to this hub". | It gives the worst loss, and only what is wrong. A path that seems full for under 3 s is left out. The alarm names the hub. |
| 7 | A desk was cut off. | A notice, which turned to "at risk" once it was over. | An outage's risk is the protection left, not what the node lacked meanwhile. |
| 8 | The second twin gateway died. | "Start it", while four outputs were frozen. | It says to cut away. |
| 9 | A hub died. | "None: no twin receiver", under a production that was still on air elsewhere. | It names the receiver. |
| 10 | An output was locked and broken away, on a tablet. | Its row's name shrank to "l c". | The name keeps half its line, and the lock is on the preview's. |

NO REPORT had a price: from another hub, one that was really dead no longer read OFF AIR. [What the trial left](console-trial-left.md) mends that, and the rest
of this list but for its first line.

## What was left

- An output that is cut to a camera with no sound is SILENT on the console, and is no incident. An alarm would also fail `/health` for silence that is meant. The manual now says so.
- A split screen's row and its caption on the wall had no room for venues, so like-named cameras of two venues read the same.
- A lossy path became an incident about 10 s late, and stood for over 25 s after it was mended.
- An output with receivers in two hubs counted as OFF AIR when one was down.
- In `framelock status`, SILENT was also the word for a node that does not answer.
- Far from a hub, OFF AIR might show for a moment before NO REPORT, while the links were still being probed.

## The plan against the bytes

Two drills of 20 s had two venues, one hub, six outputs, 4 Mbit/s cameras with stereo sound, and four paths with no loss. `framelock check` read each drill's own show file.

| drill | usual rate planned, on all paths | measured |
| --- | --- | --- |
| 12 cameras, all carried | 376 Mbit/s | 377 Mbit/s |
| 48 cameras, 300 takes a minute, each previewed for a second | 376 Mbit/s | 275 Mbit/s |

The plan counts a preview on every output all the time, which the second drill does not keep. The worst case, cores and memory were not tried.
