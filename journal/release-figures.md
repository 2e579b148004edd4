# The release candidate's figures

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

These are all the runs behind performance.md, of 08da0feb. Each of two series had a fresh 32-core EPYC virtual machine without AVX-512.
There was no warm-up, and memory was not touched first. Drills ran through `bench/drill_figures.py`, with their own checks.

A **wait** is how long the machine's cores waited for the host, in all, during a group of runs. **Steal** is the machine's own count of that, for one run.
**Up** is the time until the show was on air and every carried camera was sent. **Stalled** frames are those that a stall of the machine excuses. **Cut** is press to cut at p99.

## In turn with 5.0.0
5.0.0 is b9467431. `every-camera` was cut short, to 22 s of 30, which keeps both its events. The others ran whole.

| waits, s | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| 5.0.0 | 2.2 | 3.8 | 2.4 |
| the candidate | 1.4 | 2.0 | 2.7 |

| drill | round | failed checks | up, s | repeats | cut, ms | bytes | GB between hubs | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel`, 5.0.0 | 1 | none | 3.8 | 0 | 360 | 2.206 | 4.7 | 9.85 |
| | 2 | none | 2.6 | 0 | 358 | 2.205 | 4.7 | 9.69 |
| | 3 | none | 2.7 | 0 | 360 | 2.205 | 4.7 | 9.80 |
| `kestrel` | 1 | none | 2.8 | 0 | 361 | 2.162 | 4.8 | 7.98 |
| | 2 | none | 2.7 | 0 | 353 | 2.164 | 4.7 | 8.16 |
| | 3 | none | 2.5 | 0 | 360 | 2.163 | 4.7 | 8.52 |
| `every-camera --mbps 200`, 5.0.0 | 1 | **7** | 1.3 | 0 | 56 | 2.149 | | 22.92 |
| | 2 | **7** | 1.2 | 0 | 55 | 2.163 | | 23.20 |
| | 3 | **6** | 1.2 | 0 | 118 | 2.188 | | 24.17 |
| `every-camera --mbps 200` | 1 | none | 2.0 | 0 | 54 | 2.178 | | 17.90 |
| | 2 | none | 1.9 | 0 | 55 | 2.187 | | 18.06 |
| | 3 | none | 2.0 | 0 | 56 | 2.186 | | 19.03 |
| `long-haul` | 1 | none | 4.0 | 0 | 53 | 2.884 | | 11.25 |
| | 2 | **6, 7** | 4.4 | 26 | 308 | 2.841 | | 12.09 |
| | 3 | **6, 7** | 4.4 | 5 | 301 | 2.888 | | 11.95 |
| `quickest-paths --delay-ms 80` | 1 | none | 1.1 | 0 | 177 | 2.651 | | 2.20 |
| | 2 | none | 0.9 | 0 | 179 | 2.634 | | 2.22 |
| | 3 | none | 1.2 | 0 | 172 | 2.682 | | 2.37 |

No frame was stalled, and no run's steal was over 2 s. By the medians, Kestrel takes 0.83 of 5.0.0's cores, and `every-camera` 0.78.
In both failures of `long-haul`, the venue `track` had raised `overloaded` by 5.8 s, with a worker 19 and 15 ms behind. A path is cut at 5 s. The cause was not traced.

## The candidate alone
`far-receiver` and `thin-path` ran whole. **The other drills were cut short, to 22 s.** `two-stops` is 120 s long, `ten-times` 40 and the rest 30.
So `many-matches` added no output, `uhd` met no run of losses, `six-routers` had no squeezed path, and `ten-times` would have lost no hub.
Each drill was allowed 55 s in all, and each group 200.

| waits, s | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| from `768-flows` to `every-camera` | **1,021** | 2.9 | 16.5 |
| the rest | 1.3 | 5.3 | 17.5 |

| drill | round | failed checks | up, s | repeats | stalled | cut, ms | bytes | cores | steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `768-flows --mbps 150` | 1 | **6, a mishap** | 27.2 | 0 | 27,463 | 303 | 0.154 | 11.31 | 465 |
| | 2 | **6, 7** | 1.6 | 0 | 0 | 285 | 3.800 | 16.35 | 0 |
| | 3 | **6, 7** | 1.8 | 0 | 0 | 286 | 3.989 | 16.95 | 1 |
| `many-matches` | 1 | **no result in 55 s** | | | | | | | 524 |
| | 2 | none | 2.9 | 0 | 0 | 60 | 3.468 | 23.24 | 1 |
| | 3 | none | 3.0 | 0 | 0 | 60 | 3.476 | 22.42 | 0 |
| `uhd` | 1 | **1, 4, 6** | 10.5 | 1,390 | 31 | 124 | 3.201 | 23.94 | 32 |
| | 2 | **4, 6** | 1.5 | 1,538 | 0 | 123 | 3.194 | 24.15 | 1 |
| | 3 | **4, 6** | 1.3 | 1,296 | 0 | 122 | 3.194 | 24.25 | 2 |
| `busy-hosts` | 1 | **6** | 9.6 | 81 | 5 | 183 | 4.370 | 21.14 | 0 |
| | 2 | **1, 4, 6** | 6.7 | 586 | 12 | 188 | 3.965 | 24.17 | 0 |
| | 3 | **1, 4, 6** | 2.9 | 1,320 | 17 | 186 | 4.303 | 24.45 | 4 |
| `every-camera`, at 300 | 1 | **no result: the group's time ran out** | | | | | | | |
| | 2 | **1, 4, 6, 7, a mishap** | 14.4 | 14 | 6 | 267 | 1.715 | 22.36 | 0 |
| | 3 | **1, 4, 6, 7, a mishap** | 25.1 | 107 | 0 | 270 | 1.493 | 21.56 | 9 |
| `two-stops` | 1 | none | 1.0 | 0 | 3 | 52 | 2.695 | 0.81 | 0 |
| | 2 | none | 1.1 | 0 | 1 | 49 | 2.691 | 0.88 | 0 |
| | 3 | none | 0.9 | 0 | 1 | 49 | 2.720 | 1.11 | 0 |
| `six-routers` | 1 | none | 1.1 | 0 | 0 | 108 | 1.517 | 2.40 | 0 |
| | 2 | none | 1.3 | 0 | 0 | 99 | 1.515 | 2.56 | 1 |
| | 3 | none | 1.0 | 0 | 0 | 103 | 1.519 | 2.79 | 0 |
| `far-receiver` | 1 | none | 1.1 | 0 | 0 | | 4.804 | 0.20 | 0 |
| | 2 | none | 1.2 | 0 | 0 | | 4.803 | 0.23 | 0 |
| | 3 | none | 1.1 | 0 | 0 | | 4.803 | 0.23 | 1 |
| `thin-path` | 1 | none | 0.8 | 0 | 0 | | 2.943 | 0.29 | 1 |
| | 2 | none | 0.8 | 0 | 0 | | 2.959 | 0.30 | 0 |
| | 3 | none | 1.1 | 0 | 0 | | 2.925 | 0.28 | 0 |
| `ten-times --mbps 1.5` | 1 to 3 | **no result in 55 s** | | | | | | | 1, 5, 17 |

- `768-flows` failed on a quiet host too: a carried camera lost 83 and 27 frames of 1,103, and a cut may take only 60 ms. [A trial](workers-stay-on-their-cores.md) had passed at this rate, for 14 s.
- `far-receiver`'s hubs sent each other 23.7, 23.8 and 24.2 MB in 20.7 s, which is 9.2, 9.2 and 9.4 Mbit/s.
- What `thin-path` offers to its thin path was not measured. Its replay feeds are excused while the fibre is cut.
- Only the first few complaints of each failure were kept.

## One camera
These ran in the second series, just after `thin-path`. Each has 500 frames.

| round | framelock at 200 ms: cores | lost, late | RIST at 500 ms: cores | lost, late | share of RIST's cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.141 | 0, 0 | 1.868 | 0, 29 | 1/13 |
| 2 | 0.129 | 0, 0 | 2.094 | 17, 147 | 1/16 |
| 3 | 0.122 | 0, 0 | 1.867 | 0, 0 | 1/15 |

framelock sent 2.15 times the bytes, and RIST 4.18. Where RIST's frames are late, it did not keep up, and its cores are a lower bound.
