# Finding and testing a policer costs frames (open)

**Found by** the work on policers. An unstated one costs frames for the 2 to 4 s of the search, and each later test of it cost about ten for each camera.

**What helped.** Much of a test's cost came after it, in the node's own queue, where two paths dropped the same symbols ([line-queues](line-queues.md)). A full bucket also passes more than the rate at first, so the cut after a test now takes 80% of what arrived, and not 95%.

Two cameras behind 38 Mbit/s with a bucket of 14 kB lost 188 to 241 frames in 40 s, in eight seeds, against 245 to 298 in 6.0.0. Most of them are the search's. That was before the deeper cut.
With it, from 5 s on, three buckets on eight seeds lost 5 to 113 of 3,500, and 4 runs of the 24 lost 35 or more.

**Not built:** testing with padding, sent only while the queue is empty. The pictures would keep their safe rate. It needs packets that are counted and then ignored.

**Test.** `Lines.APolicerOfBurstsIsFound` asserts the repeats of the search.
