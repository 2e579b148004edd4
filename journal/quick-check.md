# A check before each merge

## The problem

`.ci/run` takes 35 minutes or more and needs the machine to itself, so changes were merged with only their own folder's tests.

## What was chosen

`.ci/quick` builds the optimised tree, lints with clang-tidy on changed files only, and runs the tests that have no deadline and the demo drill.
On an idle machine with warm caches the lint took 17 s, the tests 89 s and the drill 15 s. The whole of `.ci/run` took 2,190 s there, with warm caches too.

## What failed: the cases, two to a core

The 334 cases on real processes take about 16 s each and a fifth of a core on average, so in lanes of two cores they alone take over five minutes. They were tried two to a core, unpinned.

| build | machine | took | result |
| --- | --- | --- | --- |
| 5.0.0 | full of compilers | 171 s | 303 passed, 16 failed, 12 skipped |
| 6.0.0 | idle | 162 s | 315 passed, 8 failed, 11 skipped |

**Wrong guess.** That only the compilers were to blame. Those 8 had just passed in lanes. They run ffmpeg or send real pictures, and the average hides that.
A check that fails on good code is soon ignored, so the cases were left out. Crowding only the light ones is the next thing to try.

## What it misses

The first whole live block after 6.0.0's first merges had two faults of the product, one in a case and one in `Desk.Api`. The fuzzers found a third. The quick check runs none of those.

## A host that stalls

That same block ran while the host took 4 to 15% of the machine. A real-time thread on one core saw 8 to 98 stops of over 12 ms in each 10 s, and the first drills met stops of 330 ms.
25 tests failed then that passed minutes later, when the thread saw none: 11 drills, and 14 others that ask for particular frames. One of them, `LiveNamespaces`, hung until its time limit.
So read `st` in `top` before you trace a failed live test. No limit was changed for this.

## A stall that the watch dates too late

`LiveDrill.Reshaping` once failed in a whole run, for one frame that its lone receiver skipped. The machine had stalled for 21 ms, and the receiver went on just as that ended.
The frame was due 0.32 ms before the stall's recorded start. The watch sleeps 1 ms at a time, and dates a stall from when it should have woken, so a stall may have begun up to 1 ms earlier.
About one such stall in forty will fail a drill so. The judge was not changed, since to excuse that millisecond would ease it.

That run, at 59dcdad2, took 2,617 s with half-warm caches: 555 s for the builds and 897 s for the tests with no deadline. Its other 10,407 tests passed. The drill then passed six runs of six.
