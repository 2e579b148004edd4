# A new huge page stopped a thread for two frames

**Found by** CI. `LiveDrill.Impostors` repeated one frame at 3.80 s, with no stall near it. On four cores of a busy host it failed 3 runs of 20, each between 3.4 and 4.0 s.

**Cause.** The link emulator's store of packets grew at just those moments, by one huge page at a time, and the emulator then ran 47 to 58 ms late. Its estimate of what it must hold left out replayed packets.
Touching 100 new huge pages on that virtual machine took 9 to 92 ms for each of 80, and 0.1 or 0.2 ms for the rest. The stall watch saw none of it, so only the thread that touches the page seems to wait.

The nodes' pools of frames grew in the same way. In `demo`, a router took two huge pages on air. No lost frame was traced to that.

**Fix.** What is touched at the start is in huge pages, as before. Anything more comes in small pages, so that its cost is spread over the packets that need it. The emulator's estimate counts replays. The drill is unchanged.

**Tests.** `Pool.TouchesWhatIsExpected*`, `PacketStore.TakesNoHugePage*` and `EmulatorShares.ExpectToHold*`.

**After it,** `impostors` passed 35 runs of 35 on the same cores, and nine other drills passed 154 of 155. In the one failure, `carried` had six late answers, in batches about 250 ms apart.
That looks like slow syncs, as compilers were writing to the same disk, but the disk was not being timed.

**Cost.** Memory beyond the estimate lacks the speed of huge pages. That did not show in `kestrel` at full rate, on a quiet machine of 32 cores. Each build passed three runs of three with no repeat.
`d572583d` took 820 to 889 s of CPU, and `fa1d376c`, which has this mend and others, took 794 to 847.

**Wrong guess.** That the replays had found a fault of the protocol. The simulator passed 120 seeds of 120.
