# Ten times Kestrel on one machine

## The problem

`drills/ten-times.toml` has 184 nodes. The first guess was that a low bitrate would make it cheap, since media is what costs
at full rate. It does not. All figures here are from a 32-core virtual machine that other work kept at a load of 35 to 50.

## The cost is in waking threads

Kestrel's shape at 0.5 Mbit/s, where a frame is one packet, in `duplicate` mode on four paths:

| size | nodes | packets a second, control + media | cores, emulator included | result |
| --- | --- | --- | --- | --- |
| 1 times | 23 | 29,000 + 27,000 | 3.7 | passed |
| 3 times | 56 | 114,000 + 103,000 | 12.9 | passed |
| 10 times | 184 | | more than 30 | never on air |

At three times, 45% of the profile was the kernel switching to and waking threads, and no function of ours reached 1%. Each
path has its own delay, so each packet wakes its thread alone. Probes were 59% of the control packets. The cost follows frames
and paths, so the drill was lightened to 25 frames a second on two paths.

## Two faults of the emulator that this found

It sized its threads by bytes. At 0.5 Mbit/s Kestrel got one thread for 56,000 calls a second, ran 1.2 s late, and failed
with 2,876 repeats that the simulator did not show. It now counts frames too (`b0fd50c`).

The lightened drill still never came on air, with the emulator using only 3.3 cores. Its four control threads had fallen up
to 64 s behind when all nodes called each other at the start. An answer older than 10 s is stale, so no handshake finished,
and the nodes kept calling: 212,000 control packets a second, of which 26,000 were probes. Control threads now grow with the
number of nodes, and one that is a second behind drops and counts (`2994d08`).

## Where that left it

It came on air in 7.5 s and used 29 cores. The machine stalled 238 times, and the drill failed with 61,627 repeats and slow
answers. In 761,069 pictures, none was mixed or showed a wrong camera. Venues sent 18 times the bytes that were needed, with
frames of one packet in `coded` mode.

The same file passes in the simulator, where nothing waits for a core: 378,105 pictures, no repeat without an excuse, and press
to cut of 389 ms at p99. Venues send 19 times what is needed there too, so that ratio comes from the small frames, not the overload.

Two later runs, at 5bc8e01 and b31cfad, with fewer wake-ups, also filled the machine (31 and 30 cores, over 260 stalls) and failed, with 295,000 and 196,000
repeats. In the second, a venue's clock was 24 ms out, so its pictures failed check 2. The show does run on [separate machines](separate-machines.md).
