# Each feature through each interface, at two sizes

## The problem

Drills time takes through one interface. Nothing had timed the rest, and one desk had been seen at 183 MB after a
`framelock status` of 184 nodes. `node bench/interfaces/main.js` now does, and checks every answer. It draws a show with
uneven venues and productions and accented names, and fills every as-run log: 164,000 cuts at Kestrel's size, and 1.6 million
at ten times. All 23 or 184 nodes run on loopback, at 25 frames a second on two paths, with no emulator. So a take's time is mostly
the wait for a 40 ms tick, and no figure includes a wide-area round trip.

## The figures

Seed 4242, which was not used while fixing. One run of each column, on a 32-core virtual machine with other work held still.
Times are in ms: the median, and the most in brackets. Before is `3ffa36b`, and after is `4a420df`.

| | Kestrel, before | after | ten times, before | after |
| --- | --- | --- | --- | --- |
| start-up: all nodes, to every output's pictures | 658 | 665 | 4390 | 3261 |
| framelock init | 44 (46) | 42 (45) | 491 (504) | 175 (190) |
| framelock check | 34 (38) | 27 (29) | 467 (490) | 120 (124) |
| framelock token add | 38 (38) | 31 (32) | 337 (352) | 85 (102) |
| API take | 29 (41) | 29 (42) | 29 (45) | 31 (46) |
| API salvo | 30 (46) | 16 (39) | 44 (54) | 43 (48) |
| API preview | 27 (43) | 27 (44) | 35 (43) | 37 (46) |
| API booking | 35 (43) | 33 (44) | 40 (48) | 24 (37) |
| API lock | 20 (43) | 20 (43) | 32 (49) | 32 (45) |
| API cancel | 29 (42) | 33 (41) | 29 (46) | 23 (43) |
| desk's memory, MB: before any status | 34 | 34 | 41 | 39 |
| API show | 1.7 (2.1) | 1.3 (2.0) | 35 (47) | 11 (13) |
| API outputs | 1.2 (1.5) | 1.3 (4.0) | 12 (14) | 3.7 (7.4) |
| API status | 15 (266) | 19 (266) | 890 (1197) | 185 (458) |
| metrics of a node | 100 (102) | 2.1 (75) | 96 (118) | 5.2 (14) |
| desk's memory, MB: peak after status | 43 | 35 | 204 | 50 |
| events: joining | 1.4 (6.6) | 1.5 (7.5) | 20 (21) | 2.4 (16) |
| events: 60 join at once | 34 | 21 | 763 | 50 |
| WebSocket take | 29 (42) | 26 (43) | 28 (43) | 30 (43) |
| events: take to its event | 31 (50) | 32 (50) | 34 (48) | 32 (43) |
| WebSocket: 13 takes on every output at once | 38 | 44 | 1279 | 340 |
| SW-P-08 connect | 26 (42) | 26 (41) | 28 (39) | 37 (45) |
| SW-P-08 tally dump | 0.4 (0.6) | 0.3 (0.4) | 1.0 (4.1) | 0.9 (1.4) |
| SW-P-08 source names | 0.3 (0.6) | 0.4 (0.7) | 3.6 (5.1) | 1.5 (2.7) |
| tally: every lamp once | 1020 | 1007 | 1080 | 1041 |
| tally: take to red lamp | 43 (59) | 40 (51) | 49 (61) | 43 (48) |
| API as-run: all, JSON | 1261 | 739 | **503** | 1343 |
| API as-run: all, CSV | 661 | 797 | not reached | 1195 |
| API as-run: newest 50 | 5.1 (6.2) | 6.7 (13) | not reached | 9.6 (15) |
| API as-run: newest 10,000 | 184 (185) | 50 (51) | not reached | 121 (122) |
| API as-run: one full log | 254 (287) | 201 (207) | not reached | 238 (241) |
| desk's memory, MB: peak after as-run | 375 | 99 | not reached | 140 |
| desk's memory, MB: a second later | 297 | 43 | not reached | 70 |
| framelock take | 46 (56) | 55 (90) | 263 (271) | 100 (101) |
| framelock status | 51 (57) | 62 (73) | 1702 (1814) | 229 (247) |
| framelock as-run --limit 10000 | 198 (203) | 110 (111) | 2002 (2042) | 203 (207) |
| slowest take beside nothing | 43 | 45 | 47 | 46 |
| slowest take beside status | 39 | 37 | 58 | 44 |
| slowest take beside the whole as-run log | 43 | 44 | **503** | 50 |
| slowest take beside 60 joining events | 43 | 44 | not reached | 45 |
| console: load, to pictures | 259 (281) | 230 (233) | 259 (432) | 287 (290) |
| console: next page, to pictures | 18 (27) | 13 (16) | 53 (189) | 23 (164) |
| console: key, to the take's answer | 57 (63) | 43 (70) | 39 (56) | 44 (51) |
| console: longest freeze of the gallery | 19 | 17 | 17 | 13 |
| console: engineer's page | 107 | 106 | 979 | 375 |
| console: longest freeze of the engineer's page | 56 | 65 | 540 | 159 |
| start-up: a venue, to sending | 335 | 327 | 407 | 348 |
| start-up: a router, to pictures | 450 | 441 | 516 | 488 |
| start-up: a receiver, to pictures | 428 | 426 | 500 | 456 |
| start-up: a desk, to live outputs | 344 | 353 | 443 | 375 |
| reload: all nodes, to a take on a new output | 85 | 43 | 828 | 197 |
| slowest take beside a reload | 44 | 44 | 107 | 46 |

Nodes also became much cheaper between the two commits, and they share the machine with the benchmark. That is likely most of
the gain in start-up and the reload. The burst is bound by the benchmark's one sending thread: in a separate run of 3,900 takes on a busy
machine, sending took 550 ms, and the last answer came 120 ms later.

## The gaps, worst first

| gap | cause | fix |
| --- | --- | --- |
| The whole as-run log could not be read at ten times. | To give the newest 200,000 cuts, the desk asked 150 logs for all of theirs at once: 4.9 million. Routers seemed to fall silent amid the flood. | A merge that reads each log only as far back as it has come, with 12,000 cuts on their way at most. A log's first page is its even share, and each next one is twice as long. |
| Status and the log took 160 and 340 MB. | Each was a tree of JSON before it was text. Statuses were also decoded and copied on the thread that sends takes. | Both are written straight out, and statuses stay encoded until the clerk's thread has them. |
| Status came in steps of 250 ms. | 184 nodes answered at once, and the kernel dropped 3,585 packets at the desk's control sockets, which answers to takes use too. | The desk asks a node every 0.5 ms. |
| Sixty consoles that joined at once took 763 ms, on the door's thread. | The show and all outputs were written afresh for each, and then again for everyone. | A newcomer gets the texts that the others were last given. |
| `framelock status` and the engineer's page fetched 8 MB. | Five sixths of it is metrics, of which they use none and four. | `?metric=NAME`. |
| The engineer's page froze for half of each second. | 358 canvases, for one router's paths. | It draws those in sight, and a table stops at 200 rows. |
| An idle desk with panels and tally took 0.17 of a core. | It worked out 300 outputs and 2,000 lamps every 10 ms. | It passes over productions where nothing has happened, and takes 0.10. |
| Reading the show file grew faster than the show. | Each output's first camera was chosen from a fresh list of all 2,000. | It stops at the first unused one. |
| Metrics took 100 ms. | A request waited for the next beat of the rate limit. | The first in a beat goes at once. |

## Wrong guesses

Without the tree, status still peaked at 83 MB for about 8 MB of text. The text was held while it grew and again while it was sent, and glibc
raises its threshold for `mmap` to the largest block that was freed, so none of it went back. With room reserved, no copy and a fixed
threshold, it is 50 MB.

The engineer's page was first blamed on its 1,287 rows of slack. With those cut to 200, a profile put 1.1 s of 5.2 s in layout and
style, and 3.9 s in neither those nor script, which left the canvases.

A test for the merge made its cuts by 5,220 takes at once, on nine productions that shared three routers. That stalled six of the nine
schedules, for a reason that had nothing to do with the log: long reports were repeated faster than a link drained them.

## What is left

The whole log takes over a second at either size, and a desk holds 200,000 cuts and their text while it answers: 100 MB more, of which 30 stay
for the next time. Status grows 10 times for 8 times the nodes, since each node lists its links. The first status after a desk starts waits 250 ms for
links that it has not yet made.
