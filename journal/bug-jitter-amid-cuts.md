# A burst of jitter amid cold cuts cost frames

**Found by** a live drill, `drills/jitter-amid-cuts.toml`: 150 ms of jitter on a venue's paths, while operators make 60 cuts in a second. The delay has room for it.

**How it showed.** On a busy machine b50d400b repeated 117, 29, 63 and 24 frames, all during the cuts. The simulator repeated none, and on a quiet machine nor had 3.0.0.

**Cause.** Each router has one worker here, and it ran out of time. A profile showed three loads at once:
- Jitter holds each packet for a time of its own, so packets come singly and no longer in batches.
- A replica asked its neighbours for every unfinished frame of a cold camera, every 2 ms. Jitter keeps six frames of each unfinished for a tenth of a second.
  Those fetches and their answers were about a third of the worker's work.
- Large drills now run the link emulator as a layer in the nodes' own threads. Its sorting of packets was another 30%.

Only the last was new. With `--emulator process`, b50d400b had 0 and 5 repeats, and 3.0.0 had 11 and 17 in turn with it.

**Fix.** Once a frame has been coming for over a period, a replica asks for that camera's frames less often, down to once a period. That alone passed three runs of three.
The layer also queues one entry for each batch where it had one for each packet, which took its peak from 0.96 of a core to 0.78.

With both, ten runs of ten passed. Jitter at the hub, on two paths, of 60 ms, and beginning amid the cuts cost no repeat in one run each. In two of those four, receivers
skipped a frame before any jitter, on a machine that stalled.

**Tests.** `Gathering.AsksOnceAPeriod*`, and `Routers.KeepUpWithColdCutsInABurstOfJitter`. The simulator shows the cause as soon as a drill gives it a
[host with cores](../docs/internals/simulator.md#the-cost-of-work). Without one, work takes no time.

**Cost.** A cold cut whose frames come slowly can land up to a period later.

**Left.** More cameras for each worker still lose frames this way. The simulator charges a lone packet as much as a batch, so with cores it fails the full drill: 236 repeats, down from 718.

**The wrong guess** was that some commit had slowed the routers, and that we must bisect. One run with the other form of the emulator settled it.
