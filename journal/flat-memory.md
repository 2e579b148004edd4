# Flat memory and disk

## The problem

In an hour's [soak](soak.md), routers gained 3 to 4 MB, venues up to 6 MB, receivers 2 MB, and stores under 1 MB. An hour is too slow to
experiment with, so the same drill ran for 100 s with 15 times the switches and six times the faults, while each node's `smaps` was
summed by kind of mapping. That showed two things: heaps that grew steadily in routers, and frame pools that grew in steps of one huge page.

## Routers: each cut was held three times

The guess was the as-run log's list of 32,768 cuts, and it was one copy of three. The store keeps its whole file in memory, the log's
two volumes included, and SQLite's cache filled with the same pages.

| option | why not, or why |
| --- | --- |
| A ring of fixed records, touched at the start | Names are up to 200 bytes, so it is 14 MB a production, or a table of shared names that grows again. The store's copy stays too. Not built. |
| A ring in a mapped file | The control thread would wait for the disk in page faults. Not built. |
| Only on disk, read on the store's thread | Chosen. Memory has only the cuts that are on their way there. A slow disk now slows that router's pages, and a damaged file loses its log, which the other two routers still have. |

The log is a table whose key is a cut's place, so saving a cut twice is harmless and a restart need read nothing. Answers wait for saves, so
one page at most is read between two syncs. SQLite's cache is 32 pages.

The file takes 8 MiB at its first save, which holds three productions with full logs, at usual lengths of name. What is in it still grows until the logs are full,
but inside space that nothing else can take. The write-ahead log reaches its 4 MiB in the first minutes. So a store is larger than it was, and constant.

One production with 44,000 cuts in 100 s, which is nearly two hours of all Kestrel's and more than the log keeps:

| | at 24 s | 48 s | 74 s | 100 s |
| --- | --- | --- | --- | --- |
| largest router, MB: before | 45.0 | 48.8 | 51.2 | 52.1 |
| after | 55.5 | 56.1 | 56.1 | 56.1 |
| largest store, MB: before | 5.6 | 6.2 | 6.7 | 7.3 |
| after | 12.6 | 12.6 | 12.6 | 12.6 |

The router starts higher because of its pool.

## Venues and receivers: the pool counted bytes, and frames take pages

Each node touches at the start the memory that it expects its frames to need, and takes more if it must. It worked that out in bytes, but
a frame takes whole pages of 16 packets. At the soak's 10 Mbit/s that is 1.8 times its bytes, so nodes began with no margin, and each new
peak took another 2 MB for good. At 300 Mbit/s the difference is under 3%. The estimate now counts pages.

A venue's peaks came from stalls. It took in the frames that it had missed, and only then let the old ones go. Stopping every process ten times,
for 20 ms to 1 s, grew a venue's pool by 6 MiB, as the soak had. With the old frames going first, and the new estimate, it grew by nothing.
A receiver's step did not show in either short run. It is the size of one huge page, so the same cause is inferred.

Giving memory back after a peak was the other way. It would cover any wrong estimate, but a page that is taken again costs more than a frame can
wait. Not built.
