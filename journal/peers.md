# Measuring against SRT and RIST

The CPU target is a ratio, so `bench/one_camera` gives all three the same work: the same synthetic frames and
checksum, the same emulated paths, two pinned cores at each end, and the CPU of the whole process. framelock's side
is a real venue and a router's real media thread, with their links and clocks. It leaves out the schedule and the
outputs, which the peers do not have.

## What went wrong first

- librist sends from an unbound socket while a peer is still being created, and the emulator knows senders by
  address. The benchmark puts a bound socket in its place.
- Counting a frame as lost when it was whole but late made the peers look far worse than they are. They hand frames
  on at the last moment, so every stall of the machine counted: on a busy machine RIST had no clean delay below
  1 s in two searches of three. Now only frames that never arrive count against them, and late ones are shown apart.
  framelock is held to both.
- A margin of 10 ms between their buffer and the fixed delay made half of RIST's frames late, since it takes about
  that long to hand on 524 messages. They now get one period, as framelock does to send a frame.

## First figures

These are from a 32-core virtual machine with a load average of 10 to 300, in runs of 3 s (10 s for the delays),
before framelock had coded protection. They show that the benchmark works, and are not fit to quote.

| | cores | bytes for each carried | smallest clean delay on one path |
| --- | --- | --- | --- |
| SRT 1.5.1, 1 path | 0.59 to 0.90 | 1.05 | 575 ms, 550 ms, none |
| RIST 0.2.7, 1 path | 0.53 to 0.62 | 1.05 | 650, 825, 800 ms |
| RIST 0.2.7, 4 paths | 1.59 to 1.83 | about 4.15 | |
| framelock, 4 copies | 0.13 to 0.17 | 4.27 | none up to 410 ms |
| framelock, 4 copies, no GRO | 0.39 to 0.46 | 4.27 | |

On 4 paths RIST did not keep up in any of these runs, and most of its frames were late or lost. On one path,
whole copies leave framelock with resends alone, and it lost 2 to 4% of frames at delays that leave time for one.
