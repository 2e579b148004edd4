# Slow wake-ups

## The problem

Long drills on virtual machines repeated frames on every output at once, every 120 s, with no fault in force and often no stall
noted. That was first put down to the host, and left. But a machine that lost 14 ms of 29 had cost nine repeats, and a frame has more
slack than that. Both replicas had sent nothing at all.

## What the machine does

Four threads ran on an idle 8-core guest, one on each of four cores, through one such episode on each of six machines.

| thread | in an episode of 60 to 130 ms |
| --- | --- |
| sleeps 1 ms, then touches 100 small pages | woke 1 to 8 ms late, and then worked at its usual speed |
| the same in huge pages, or with arithmetic alone | the same |
| never sleeps | lost 0.5 to 2.7 ms, mostly at the kernel's 4 ms tick |

So memory and arithmetic are not slow, which was the first guess. Timers and wake-ups are: each costs about a millisecond. Eight cores
can then wake 8,000 threads a second, and the soak's 23 nodes want several times that. What matters is who gets them.

## Who goes first

`drills/soak.toml` for 245 or 365 s, on three to five machines for each row, so two or three episodes each. The figure is the median
of the repeats in an episode, excused or not. Hosts differ so much that only a factor of several means anything. From the third
row on, most runs also had the three changes of the next table.

| order of real-time priority | with the stall watch | without it |
| --- | --- | --- |
| every control thread above every worker (`ecdd80a`) | about 65 | about 50 |
| a router's control above its workers, other control below (`56187eb`) | about 50 | about 15 |
| a router's control level with its workers, other control below (like `7d869c5`) | about 25 | 0, and under 5 in nearly all |
| one rank for all but playout (like `7eedded`) | about 25 | not run |
| real-time priority for playout alone | about 60 | not run |
| none at all, which any other program on the machine would spoil | 0, but up to 50, and receivers skipped frames | not run |

"A switch never waits behind media" had been built as strict priority. But control threads wake most often, and a tick that is sealed is
no use to a worker that cannot run. One rank was chosen, since the [ten-times drill](ten-times.md) needs it too. A thread that finds no
rest gives way every 3 ms, so that a swamped worker cannot shut out its own node's control.

Three ways to gain time were built and run beside these. None showed through the hosts' noise, so none was kept.

| | its price |
| --- | --- |
| start sending 3 ms earlier | leaves 2 ms, not 5, for a router's clock being ahead |
| send outputs with no pacing | bursts at line rate between hubs |
| let a receiver wait 5 ms more for a picture that is not whole | playout is no longer at one fixed time |

## The stall watch causes what it does not excuse

With the order mended, receivers still skipped frames, although nothing outranks them but the stall watch. That sleeps 1 ms at a time on
every core. When a timer takes a millisecond to set, it has fired before the thread is asleep, and the watch has the core to itself. Its own
wake-ups are only 1 to 4 ms late, so it notes no stall.

| the watch, on five machines each | runs of 245 s that passed | skipped frames |
| --- | --- | --- |
| sleeps 1 ms | 0 | in all five |
| sleeps 4 ms after a late wake-up | 3, and 5 with other ranks for the emulator | in two of ten |
| sleeps 20 ms | 3 | in one |

The first test of this idea said no. It was run before the order was mended, when the control threads took whatever the watch left.

The watch was left as it is, because its 1 ms is part of what a drill means. `--no-stall-watch` runs without it and excuses nothing,
so a true stall of 10 ms then fails the drill. These machines have those too.
