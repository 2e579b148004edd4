# Drills that ran side by side stalled each other

**Found by** `make test`. `LiveDrill.LostHubs` had a cut of 513 ms, where 500 are allowed, amid 122 stalls.

| that drill, on one host | runs | failed | stalls in a run | slowest cut |
| --- | --- | --- | --- | --- |
| six at a time, half of them of `9bda472d` | 36 | 15, of which 7 were of `9bda472d` | 141 to 228 | 359 to 584 ms |
| four at a time, with `--no-stall-watch` | 4 | 0 | not watched | 336 to 341 ms |
| alone | 1 | 0 | none that touched a frame | 340 ms |
| in the simulator | 1 | 0 | | 339 ms |

**Cause.** It is inferred from those runs. Each drill's watch wakes every core each millisecond, at real-time priority. Where timers are dear, several watches together stop the cores that they measure.

**Fix.** `make test` runs the drills one at a time. No limit, timing, workload or seed has changed, and with fewer stalls fewer frames are excused.

**Wrong guess.** That the host was stalling. Idle, it had no stall in 5 s.

**Cost.** About two minutes more. A second reader found the drills as strict as before.

**Not explained.** In the first run of them in turn, `LiveDrill.BadRouters` skipped one frame on all three outputs, 0.76 s after a router's restart, with no stall beside it. Its record was not kept.
With `--no-stall-watch`, which excuses nothing, that drill then passed 12 runs of 12, as did `9bda472d`.
