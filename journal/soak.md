# An hour of faults, and the other long runs

Each run here had an 8-core virtual machine to itself (Firecracker, on shared AMD EPYC hosts whose speeds differ by up to a factor of two).
No drill file was changed, and every run is counted.

## The first soak

`framelock drill drills/soak.toml --seed N` at `4d8a728`, with 120 random faults an hour. **Both runs failed.**

| | seed 11 | seed 12 |
| --- | --- | --- |
| pictures | 6,832,639 | 6,806,111 |
| wrong, mixed or misplaced | 0 | 0 |
| switches acknowledged, refused, unknown | 23,511, 489, 0 | 23,485, 515, 0 |
| press to cut, p99 | 359 ms | 356 ms |
| repeats with no excuse | 1,296 | 3,882 |
| failures of steady playout; pictures that left late | 485; 3 | 558; 2 |
| frames that stalls excused | 6,001 | 29,875 |
| largest router at 6, 31 and 59 minutes | 47.4, 48.5, 50.3 MB | 46.7, 48.4, 50.4 MB |
| largest venue | 56.2, 56.2, 57.4 MB | 51.7, 53.9, 57.4 MB |
| largest receiver | 43.9, 43.9, 46.1 MB | 44.7, 44.7, 46.9 MB |
| largest desk | 36.6, 36.7, 36.7 MB | 36.6, 36.6, 36.6 MB |
| largest store | 4.5, 4.8, 5.1 MB | 4.5, 4.8, 5.3 MB |

A router gained 3 to 4 MB and a store under 1 MB. [flat-memory.md](flat-memory.md) has the causes. The simulated two days have no trend ([show-simulator.md](show-simulator.md)).

## The soak again

At `a0ce736`, with cheaper nodes and [two ranks of priority](slow-wake-ups.md). The last two runs had `--no-stall-watch`, and so no excuses.

| seed | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wrong, mixed or misplaced, of 6.8 million pictures | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| repeats with no excuse | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 0 |
| failures of steady playout | 120 | 360 | 114 | 0 | 0 | 22 | 130 | 16 |
| pictures that left late | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 0 |
| stalls | 6,033 | 13,324 | 9,180 | 474 | 129 | 226 | | |
| frames that they excused | 2,972 | 8,357 | 7,513 | 29 | 12 | 35 | | |
| largest router at 7 minutes, MB | 53.5 | 53.3 | 53.6 | 53.2 | 54.4 | 53.2 | 52.6 | 53.5 |
| and at 59 | 53.5 | 53.5 | 53.7 | 53.4 | 53.4 | 54.5 | 54.7 | 53.6 |
| verdict | failed | failed | failed | **passed** | **passed** | failed | failed | failed |

Venues, receivers and desks each gained under 0.1 MB, and stores stayed at 12.5 to 12.6 MB. Every failure of playout that was looked at is a frame
that a receiver skipped, having woken over half a period late. They follow the host: most are on the three machines that stalled thousands of times.
The 48 simulated hours passed again at `3c2702c`, with a heap of 194.6 to 199.4 MB.

## Stalls that come in slices

The first hard days failed with every output of a hub repeating at once, and no stall noted. The first guess was that `write` to the record
blocked the real-time threads. It was wrong: runs on tmpfs failed alike, and a probe's writes never took over 4.1 ms.

The probe also noted each wake-up that was over 1.5 ms late. At those moments all eight cores were late by 2 to 5 ms, again and again, for
tens of ms. No slice reaches the 5 ms that makes a stall, but together they outlast a receiver's 10 ms window. Five idle machines all
showed the same within 90 s, so it is the host's doing. Early in each soak it came every 120 s: at 67, 187, 307 and 427 s in one, and at 1, 121, 241, 361
and 481 s in the other. It was far worse while simulations loaded other machines, as they did for half of the hour.

The probe ran beside the soaks from about 500 s on. In that time, frames were repeated or skipped at 251 moments. At 243, each core had lost
5 ms or more. At the other 8, each had lost 2 to 4 ms. So no repeat is laid to a fault, but on these machines a fault's cost could hide among the stalls.

The judge's rule was left alone. Counting slices would have passed most of these runs, and would excuse more than the promises do.
It later turned out that much of the cost was ours, and the stall watch's: see [slow-wake-ups.md](slow-wake-ups.md).

## Hard days

`drills/hard-day.toml`, seeds 1 to 10. The figures are repeats with no excuse, and a star marks a run that failed. None had a wrong frame or a lost switch.

| build | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4d8a728` | 18* | 0 | 17* | 8* | 7* | 16* | 0 | 3* | 5* | 11* | 2 |
| the same, with the probe, odd seeds on tmpfs | 11* | 8* | 5* | 6* | 0* | 26* | 0 | 0 | 2* | | 2 of 9 |
| `782297a` | 42* | 18* | 5* | 0 | 0 | 64* | 8* | 13* | 10* | 0* | 2 |
| `0b08abb` | 0 | 10* | 0 | 30* | 0 | 41* | 2* | 0 | 0 | 0 | 6 |
| `98dd1a8`, while simulations loaded other machines | 6* | 0 | 0 | 18* | 0 | 36* | 0 | 0 | 54* | 0 | 6 |
| `484c2cd` | 0 | 6* | 0* | 12* | 0 | 38* | 1* | 44* | 28* | 0 | 3 |
| `7d869c5` | 0 | 0 | 4* | 0 | 0 | 0* | 6* | 0 | 0 | 16* | 6 |
| the same, with `--no-stall-watch` | 0 | 0 | 9* | 92* | 9* | 0 | 16* | 6* | 22* | 0 | 4 |
| `fb38e71`, on the 32-core machine, five at a time, between its host's two-minute stops | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 10 |

From `0b08abb` to `484c2cd`, each core had lost at least 16 ms wherever the probe's figures were listed, and at least 5 ms elsewhere. Three failures before that came back at the same second, or with no such loss:

| when | cause | fix |
| --- | --- | --- |
| seed 9, in the one-way cut | A cold salvo's first frame missed the far replica. The simulator showed it too | `1b201d5` |
| 80 ms after the pause ends | The resumed router's traffic seems to have held up the emulator's one media thread, which also carried the LAN | `782297a` |
| seed 6, in the burst | Both replicas were silent for 160 ms. The emulator's threads reach 75% there on a fast machine, and this was a slow one | `0b08abb` |

The last two causes were inferred from the threads' load. Neither failure came back.

## The other drills

| drill | build | result |
| --- | --- | --- |
| `floor` | `4d8a728` | passed 3 of 3, one of them with 849 stalls |
| | `98dd1a8` | 1 of 3, beside the simulations, with 1 and 2 repeats beyond thousands that stalls excused |
| | `484c2cd` | 3 of 3 |
| `floor --delay-ms` | `4d8a728` | clean at 115, 110, 107, 105 (4 of 4), 104, 103 and 101; 17, 11, 11 and 181 repeats at 99, 97, 95 and 90 |
| `floor --delay-ms 105` | `98dd1a8`, `484c2cd` | 1 of 2, and 0 of 3. Each miss came where the cores had lost 30 ms or more, and that delay leaves no room for it |
| `congested-venue` | `4d8a728` | 0 of 3, with 12 to 22 repeats: the squeezed venue's queue overflowed ([false-congestion.md](false-congestion.md)) |
| | `782297a` | 2 of 3. In the third, every venue repeated at one instant |
| | `98dd1a8` | 0 of 3, with repeats in the squeeze on a quiet host. The brisker recovery had overshot |
| | `484c2cd` | 6 of 6 |
| `768-flows --mbps 25`, 300 s | `98dd1a8` | 0 of 2: each router's one worker was at a full core. In one run a venue grew from 63 MB to its limit of 2 GB |
| the same, 75 s | `484c2cd` | 0 of 4, with 22 to 46,184 repeats. No venue passed 65 MB, after `2c79d77` let go of idle frames that never get their turn |
| `768-flows --mbps 10`, 300 s | `98dd1a8` | Failed: 37 repeats, all at stalls, and check 2 twelve times (a capture 12.5 ms late, just before a run of stalls). Memory was flat: routers 114, 117 and 117 MB |

## A million simulated shows

`framelock simulate FAMILY --seed 1 --runs N`, on 368 cores. Each million was about 1,950 simulated hours, and took a quarter of an hour.

| family | failed of 253,000, at `1205517` and one line | failed of 250,000, at `98dd1a8` |
| --- | --- | --- |
| `single` | 67 | 13 |
| `storm` | 153 | 29 |
| `far-hubs` | 81 | 6 |
| `power-cut` | 2 | 0 |

No run failed check 3 or 5. Of the first 303 failures, 259 were only carried cameras being shed, which `4b41cd7` brought down to 5. The second million's 48:

| runs | what | a seed |
| --- | --- | --- |
| 13 | A receiver's or venue's clock was 40 to 110 ms out, after a restart behind a full queue | `storm` 11720 |
| 15 | One replica sent nothing for longer than 3 s after a storm, with no repeat | `storm` 26283 |
| 10 | 1 to 44 repeats under single faults | `single` 59361 |
| 5 | Carried cameras were shed | `single` 30905 |
| 2 | Under nine in ten switches were acknowledged | `far-hubs` 48488 |
| 1 | A hub's clock was 27 ms out before any fault | `far-hubs` 165195 |
| 2 | One copy never came, and one had no record of being sent after its output was removed | `far-hubs` 55218, `single` 149158 |

[one-in-a-million.md](one-in-a-million.md), [clock.md](clock.md) and [false-congestion.md](false-congestion.md) have their causes. Three more sweeps followed the fixes:

| build | runs | failed |
| --- | --- | --- |
| `bc75fd8` | 958,000 | 7: six of carried cameras, and one lost copy |
| `7d869c5` | 967,000 | 6: three of carried cameras, one lost copy, and two that the judge could not time |
| `3c2702c` | 1,000,000, with seeds 1 to 250,000 of each family | **0** |

The last sweep used the seeds whose failures had been mended. Each change of timing reshuffles them, and five of the second sweep's six
were new. So a few in a million may remain.
