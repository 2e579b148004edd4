# Twin gateways air a cue and a picture twice as a delay grows (open)

**Found by** the test of the connectors.

**How it showed.** The way from a free camera to both twins grew by 150 ms, over 1.5 s or over 4 s, and stayed so. One cue aired twice, and one picture was no newer than the last, with no mark of a repeat.
That was in 2 runs of 2, and in 1 of 1 of a build from before the latest mends to twins. A lone gateway did not, in one run. A delay that rose and fell by 100 ms or more did it too.

**Cause.** Not traced. No mend was tried.

**Test.** `cue_airs_twice_as_a_delay_grows`, which is expected to fail. It watches only the cues.
