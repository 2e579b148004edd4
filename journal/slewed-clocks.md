# Show time runs on the crystal

## The problem

chrony corrects a clock by slewing it, by default at up to 83,333 ppm, and the kernel applies that to `CLOCK_MONOTONIC` too. Show time was a straight line over that clock, and steers
by at most 2,000 ppm. With a preloaded library that slewed one node by 300 ms, a gateway or receiver of 3.0.0 lost 130 to 335 frames. The simulator had never shown it, since its steps moved only the wall clock.

## Options

| option | result |
| --- | --- |
| Tell users to set `maxslewrate` | Not built. A cloud image or a container's host is often not theirs to set. |
| Let the drift filter follow | Not built. It would have to learn 83,000 ppm within one probe, and could then not tell a queue from a drift. |
| `CLOCK_MONOTONIC_RAW` | Chosen. It is one line, and the three things below follow from it. |

## What the raw clock breaks

1. **Crystals' errors come back.** The daemon used to correct them for us. The senior timekeeper took a host clock's rate to be that of its monotonic clock, and steers by at most 100 ppm. So on a crystal that is
   200 ppm out, show time would leave true time for good, and `clock = "host"` would stand 2 µs out for each ppm. `HostRate` now learns each host clock's rate, as the median of five seconds. It leaves out any second beyond 500 ppm, so steps
   and quick slews never count. A peer's is learnt from the reports that it already sends. A memory of minutes was the first idea, but a slow slew that ended would have driven the show on for half of that.
2. **The kernel has no timer on it.** In a backward slew, a sleep of 20 ms lasts 21.8. Sleeping nine tenths and then the rest would double every thread's turns. `SleepScale` measures the two clocks against each other every 50 ms, and shortens sleeps only in a slew.
3. **Packets' stamps are on the slewed clock.** One that waited 6 ms would be dated 0.5 ms early, and a filter that prefers quick round trips would pick just those. Ages are scaled by the crystal's span since the socket was last empty.

The cost is that a node which hears no timekeeper coasts on a bare crystal, where before its daemon kept it right as the room warmed. The stated error already grew by 15 ppm.

## Tests

Under the same slew a gateway now loses 1 picture of 481, which is the count's rounding, and a receiver none. A router lost none in six runs. In a seventh the monitor missed 84, with no repeat, on a machine
with twice as much work as cores. The cause was not found.

`LiveNamespaces` runs one gateway under an endless slew. The simulator's `slew_clock` moves only the wall clock, which is now all that a node's logic sees of one. No real chrony was run, since a namespace has no clock of its own to slew.
