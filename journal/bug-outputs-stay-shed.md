# Outputs stayed shed after their machine had recovered

**Found by** the test of the media plane, in three live drills.

**How it showed.** A router, or a twin gateway, was slow for 4 s and then well for 3 s. When its partner died, three of four outputs froze for 8 s.
And an idle gateway kept two cameras of 50 Mbit/s off air for minutes, behind one of 0.5.

**Cause.** A node waited 16 s to take an output back, unless its processor time had fallen threefold. A thread that waits uses none, so it showed no fall.
The simulator hid that, because its slow threads used their cores. The node also guessed its room by scaling up the cost of what it still sent, however little that was.

**Fix.** A worker is measured by the length of its turns, waits included. A limit on air lapses after 1 s unless the worker is seen to be full, and only a
try that fails lengthens that, to 8 s at most. A node that is not full takes all back when it loses its twin or another replica. [overload.md](../docs/internals/overload.md#coming-back) has the rules.
A worker whose processor time alone leaves no room makes no try for two minutes.
The simulator's slow threads now wait, and four of its older tests fail on the old rules.

**Tests.** `Recovered.*`, `Admitting.OutputsComeBackSoon*`, `Admitting.LargeOutputs*` and `Admitting.AllOutputsComeBackAtOnce*`.

**Cost.** An overload that lasts is tried more often. On shared cores a try can cost every output a few frames. Fourteen outputs of 300 Mbit/s ran for 25 s on two cores, live, on a busy machine:

| build | pictures on each of the first four outputs, of 1,250 |
| --- | --- |
| b50d400b, two runs | 1,236 to 1,239; 1,249 to 1,250 |
| tries that doubled twice a second, one run | 1,193 to 1,199 |
| now, one run | 1,226 to 1,234 |

`drills/overload.toml` passed four runs of four on three cores, with 224 to 228 repeats. b50d400b had 226 to 229 beside it. On two cores, beside that other drill,
it failed twice on one or two late answers to takes. b50d400b passed its one run on two cores.

**The wrong guess** was that a try which is too much shows within half a second. One that is only just too much takes seconds, and by then the next had been added.

**Not traced.** On two busy cores the drill `overload` failed its check 5 in two runs of two, where the earlier program passed its one run.
