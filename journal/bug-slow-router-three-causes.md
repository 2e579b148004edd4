# A slow router cost a frame or two, in three ways

**How it showed.** Two tests of fixed seeds failed when seats moved the random draws. Other seeds failed on the release too, so the faults were old.
Each was traced by printing every router's stance on its first uncommitted tick.

| cause | fix | seeds that fail, before and after |
| --- | --- | --- |
| A router had been quick again for 100 ms, but its probes still said 800 ms. So when a peer died it neither gave up that slot nor answered the ballot, until the peer had been silent for 62 ms. The tick came 2 ms late. | A peer whose reports show that it commits in step is not treated as slow. | The drill of `IsTrustedAgain*`: 11 of 40, then 1 of 100 |
| That router's way from the venue was still measured as longer than the delay. It looked for a missing frame only 15 ms before it was due, when the neighbour that had it whole was dead. | If the measure says that no frame can be in time and a later one has come, it fetches at once. | The seed that was left fetches 113 ms before |
| Each rise of the lead began its time to settle afresh. One router settled 13 ms before another rise, and its peer did not. For half a second they judged lateness by 279 and by 194 ms, so one contested slots that the other was still giving up. | Each rise settles by itself. | The drill of `CostsNoFrameWhenTheLead*`, seeds 170 to 269: 1, then none |

**Set aside,** on paper. To give up whenever the other peer has would not help when both measures are old. To repair every frame as soon as a later one begins would fetch most frames on paths of unequal length.

**Wrong guess.** That one cause lay behind the first test. The first fix mended every seed but the test's own.

**Tests.** `SlowRouter.IsTrustedAgainByItsReportsBeforeItsProbes` plays 15 more seeds, and `MemberTest.ALaterRiseOfTheLead*` needs none.
