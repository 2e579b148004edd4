# The simulator charges for work

## The problem
Simulated threads took no time, so the simulator passed shows that collapse live, and an overload policy could not be developed in it.

## The design
A turn, a batch and a byte each have a cost. It is always counted, and takes time only on a drill's `[[host]]` with `cores`. So no earlier test or seed changes.
On such a host a thread follows `io/loop.cpp`: it reads for 0.5 ms, polls for 0.5 ms, and gives its core up after 3 ms. Receivers' workers go first,
but push nobody off a core, as real ones do.

Two other ways were not built. Timing the simulator's own thread would follow any change of the code, but a seed would no longer fix a run, and the kernel's half
would be missing. Charging every drill by default would need a size for each machine, and would shift every seed.

## How the costs were measured
Six shows ran live for 6 s each, without the stall watch, on eight cores of a Xeon virtual machine that was also compiling. Each role's cores were split between
control and workers by `thread_cpu_seconds_total`. The same files were simulated, counting turns, batches and bytes. Eight costs were fitted to those 36 figures by least
squares, with each squared error divided by its figure.

| µs | turn | batch | kB sent | kB read |
| --- | --- | --- | --- | --- |
| control | 57 | 19.5 | | |
| a gateway's worker | 101 | 11.5 | 0.333 | |
| a router's worker | 101 | 11.5 | 0.234 | 0.134 |
| a receiver's worker | 101 | 11.5 | not measured | 0.424 |

The first guess was 50 µs a turn, 5 a batch and 0.7 a kB. It made routers half as dear again as they are. Turns and batches cost twice what we thought, and bytes under half.

## How well they predict
Cores, simulated and live. One run each.

| show | gateways | routers | receiver | all |
| --- | --- | --- | --- | --- |
| fitted: 12 carried at 300 Mbit/s, 2 outputs | 0.73, 0.68 | 0.73, 0.70 | 0.12, 0.10 | +7% |
| fitted: 6 outputs at 300 | 0.32, 0.29 | 0.66, 0.66 | 0.24, 0.22 | +3% |
| fitted: 24 carried at 60, 8 outputs | 0.44, 0.42 | 0.54, 0.63 | 0.14, 0.13 | -6% |
| fitted: 32 carried at 5, 12 outputs | 0.29, 0.32 | 0.39, 0.41 | 0.07, 0.07 | -7% |
| fitted: 1 output at 1,500 | 0.25, 0.32 | 0.66, 0.67 | 0.19, 0.21 | -8% |
| fitted: 4 outputs at 20 | 0.11, 0.10 | 0.27, 0.27 | 0.06, 0.05 | +5% |
| 16 carried at 150, 6 outputs | 0.58, 0.61 | 0.69, 0.83 | 0.18, 0.17 | -10% |
| 3 outputs at 600 | 0.32, 0.39 | 0.62, 0.80 | 0.22, 0.26 | -20% |
| 30 carried at 30, 10 outputs of two productions | 0.50, 0.50 | 0.62, 0.68 | 0.17, 0.14 | -2% |

An eighth of `every-camera`, with its cut path and its burst, was then played for 20 s, before flows were shed by rank:

| | simulated | live |
| --- | --- | --- |
| on four cores | passes, at 3.05 cores | passes, at 3.03 |
| on two | 138 repeats; fails checks 4, 6 and 7 | 281 repeats; fails 1, 4, 5, 6 and 7 |

## What is left
A turn costs the same in any show, though a real control thread's grows with the show. A camera that nobody wants costs nothing, nor do RTP, the store and the emulator.
The costs are of one machine on one day, and must be fitted again for a new media plane.

## Fitted again
The same nine shows, by the same method, on the media plane of c903ebdf:

| µs | turn | batch | kB sent | kB read |
| --- | --- | --- | --- | --- |
| control | 110 | 9.4 | | |
| a gateway's worker | 78 | 11.1 | 0.296 | |
| a router's worker | 78 | 11.1 | 0.229 | 0.152 |
| a receiver's worker | 78 | 11.1 | not measured | 0.293 |

These give the six fitted shows to within 6%, and the other three +7%, -3% and +12%. `sim/work.h` still has the first fit. Nodes read their threads' time, so
new costs could change what the tests of overload put them through, and that has not been checked. A large show on a full machine costs more than either fit: `busy-hosts` took 1.8 times the first.
