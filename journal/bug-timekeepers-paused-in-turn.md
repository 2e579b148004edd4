# Two timekeepers that were paused in turn moved the show

**Found by** the test of hubs. Two of three timekeepers' machines were paused for 60 ms each, 3 s apart, and their host clocks lost that time too. Every other node locked again 60 ms behind,
and outputs froze. It was new in 6.0.0.

**Cause.** In a [vote on a jump](bug-a-paused-timekeeper-moves-the-show.md), most hosts outrank most crystals, and a host's jump counts for 8 s. The first machine had made up its time, but its host was still behind.
With the second host it outvoted the two timekeepers that were right.

**Fix.** A timekeeper that makes up time notes how much of it its host had lost too, and tells that sum with its clocks. Votes add it to the host's time. A host that an agent has put right has lost nothing, and votes as before.

| option | verdict |
| --- | --- |
| Hosts may outvote crystals only for a later time | No. With the third timekeeper dead the crystals tie, and a rule that always takes the later follows a crystal that leaps. |
| A host abstains for 8 s after its node has made up time | No. It loses the vote of a host that is right, if the same machine is paused again. |
| Take the lost time off the host's vote | Chosen. |

The first two were argued, and not built.

**Cost.** One more number in a probe that carries clocks.

**Test.** `ClockPauses.MostTimekeepersInTurnThoughTheirHostsLoseThatTimeToo`, with pauses of 10 to 300 ms, 1.5 to 6 s apart, and with the third timekeeper alive or dead.

**What is left.** The test's first form killed the third timekeeper at the very instant of the first pause, and that still failed with the second pause 1.5 s later.
As read, a dead timekeeper's last word counts for 2 s, and sides with the paused one, which has not made up its time when the second pause comes. The two are then as good as paused together.
