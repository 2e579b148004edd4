# Figures of earlier builds

[performance.md](../docs/performance.md) has today's, and says how they are measured. **†** marks a run from a round in which the machine's cores waited for the host for over 50 s in all.

## Kestrel at 2.0.0
The first row is from quiet hosts. The later series waited 59, 894 and 1,509 s for the host in its three rounds. `0dc8740` passed five runs of six, and had 6 repeats in the other.

| drill | passed | repeats | press to cut, p99, ms | venues' bytes / needed | cores of nodes |
| --- | --- | --- | --- | --- | --- |
| `kestrel`: the whole show at 300 Mbit/s | 6 of 6 | 0 of 76,000 in each | 349 to 359 | 1.90 to 1.91 | 12.2, 12.2, 12.0, 10.9, 11.1, 11.0 |
| the same, in the later series | **0 of 3** | 1†, 22†, 0† | 365, 363, 543 | 1.90, 1.91, 2.06 | 14.0, 14.2, 14.1 |
| with eight channels of sound | **1 of 3** | 0†, 102†, 9† | 352, 417, 857 | 1.99, 2.04, 1.87 | 13.0, 14.9, 13.3 |

On a 32-core EPYC with AVX-512, Kestrel ran in turn without sound and with eight channels on every camera and output:

| | passed | repeats | venues' bytes / needed | cores of nodes |
| --- | --- | --- | --- | --- |
| without sound | 3 of 3 | 0, 0, 0 | 1.89 to 1.90 | 13.0, 12.5, 11.7 |
| with sound | **2 of 3** | 1, 0, 0 | 1.98 | 14.3, 13.7, 13.6, which is 10, 9 and 15% more |

The later series sent 5.9†, 4.3† and 3.9† GB between hubs. The hardest second has 400 switches and a router's death, and nearly fills the machine ([goal](goal.md)).
The nodes take about twice the least that their ciphers, codes and system calls could ([roofline](roofline.md)).

Cores can be compared only in clean runs, so this table is at 150 Mbit/s. Newer test frames are cheaper to make and check, which saves nothing on air.

| at 150 Mbit/s | cores of nodes | against 1.0.0 | repeats |
| --- | --- | --- | --- |
| nearly 2.0.0, with 1.0.0's test frames | 7.6, 7.3, 7.3 | 0.67 | 0, 0, 0 |
| 1.0.0, in turn with those | 11.6, 11.0, 10.6 | | 139, 0, 0 |
| `9055e38`, two runs | 8.8†, 6.7 | | 0, 0 |
| `first-show`, in turn with those, and overloaded | 12.2†, 12.3†, 12.7† | | 30,071, 31,961, 30,041 |
| 1.0.0, in an earlier series | 11.3, 11.2, 10.6 | | 1, 0, 0 |
| the build of [passes-over-bytes](passes-over-bytes.md), in that series | 6.1, 6.3, 6.1 | 0.57 | 0, 0, 0 |
| the same with the old test frames | 7.1, 7.3, 7.4 | 0.67 | 0, 0, 0 |

## At `9055e38`
This build is from before the last work on bursts, sound and overload. These drills ran three or four at a time, on eight cores each.

| drill | passed | repeats | press to cut, ms | simulated seeds that pass, of 200 |
| --- | --- | --- | --- | --- |
| `quickest-paths`, at 85 ms | 3 of 3 | 0†, 0, 0† | median: 45, 43, 45 | 200 |
| the same at 80 ms | **0 of 5** | 2†, 0, 9†, 2,606†, 137† | median of the first three: 44, 45, 46 | 200 |
| `cold-cuts` | 3 of 3 | 0†, 0, 0† | p99: 186, 182, 185 | 196. The other four have a p99 of 224 to 240 ms. Of ten more, two failed, one at 464 |
| `floor`: a delay of 120 ms | 3 of 3 | 0†, 0, 0† | median: 45, 44, 45 | |
| `cascade`, at 1 Mbit/s | | | | 200 |

The first three runs at 80 ms were beside a drill that filled its cores, and all failed by late answers to switches. The likely cause is that it [held up the disk](burst.md#late-answers-a-core-for-the-disk).

## Beside earlier builds
`a771d07` is `9055e38` but for one change to [the standby](../docs/media.md#the-standby). It ran in turn with `5b4627a`, and the first two rounds met a very busy host.
The tag `first-show` ran in turn with the later series. It sends about nine times the needed bytes in the small drills, and was not clean in any.

| | `first-show` | `5b4627a` | `a771d07` |
| --- | --- | --- | --- |
| repeats at 85 ms | 8,390†, 9,066†, 8,836† | 3,438†, 7,740†, 4,978 | lost†, lost†, 0 |
| repeats at 80 ms | | 4,601†, 7,046†, 2,655 | lost†, lost†, 1 |
| repeats at 105 ms | 7,339†, 8,885†, 7,279† | | |
| repeats at 120 ms, in `floor` | 6,386†, 9,174†, 6,388† | 3,306†, 912†, 0 | 1,315†, 11†, 0 |
| `cold-cuts`, p99 in ms | 810†, 1,128†, 961† | 724†, 479†, 476 | lost†, 239†, 183 |
| `floor`, median cut in ms | 51†, 54†, 56† | 47†, 45†, 44 | 124†, 46†, 42 |
| `kestrel`, repeats | | 857†, 15,841†, 20,532 | 0†, 21†, 4 |
| `kestrel`, cores of nodes | | 18.9†, 22.9†, 23.4 | 16.3†, 11.9†, 12.0 |
| `kestrel`, GB between hubs | | 15.7†, 27.4†, 36.6 | 4.4†, 4.1†, 4.1 |
| `ten-times` at 1.5 Mbit/s, repeats | | 232,853† | 13,237†, 11,530†, 378 |

"Lost" means that the run's figure was not kept. Do not count those runs as clean. Frames that a stall of the machine excuses are not counted as repeats.
