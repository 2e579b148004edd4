# The first show

Tag `first-show`, commit d109ce0. Every packet goes on every path, and each replica asks for its own copy of every
camera that its production keeps warm. Later versions are measured against it.

All runs were on a shared 32-core EPYC (Zen 5) virtual machine that was also compiling, and are `drills/kestrel.toml`
unless they say otherwise. The first three are of the commits just before the tag.

| run | result | cores, nodes + emulator | venues' bytes / needed |
| --- | --- | --- | --- |
| 300 Mbit/s, threads at nice -10 | failed: 30,654 repeats, and pictures up to 6 ms late | 12.6 + 9.0 | 9.5 |
| 300 Mbit/s, real-time threads (8ec6d46) | failed: 1,807 repeats | 15.5 + 9.1 | 9.7 |
| 300 Mbit/s, more emulator threads (494ad31) | failed: 1 repeat in 76,000 frames | 15.6 + 9.8 | 9.8 |
| 150 Mbit/s, the tag | passed | 8.4 + 5.1 | 9.8 |
| `768-flows.toml` at 25 Mbit/s, the tag | failed: 182 repeats, and the emulator dropped 1.2 million packets | 5.5 + 4.0 | 11.1 |

## What it showed
- **Warmth multiplies the copies.** I had expected 8.5 times the bytes: four paths to two replicas. But a camera on
  one output must be ready at all three routers, since any output may cut to it, so it was nearly ten.
- **Nice is not enough.** Beside busy neighbours, media threads at nice -10 woke 30 to 100 ms late while using a
  third of a core. At real-time priority the worst was 18 ms, on a machine with no idle core.
- **The emulator was the bottleneck before any node was**, at 100 Gbit/s of copies.

## Against it
Alternating runs on an idle 32-core Zen 3 machine: `kestrel.toml --mbps 75 --duration-s 25`, three each.

| | result | venues' bytes / needed | cores of nodes | cores of the emulator |
| --- | --- | --- | --- | --- |
| `first-show` | failed all three, with 13,568 to 20,327 repeats | 8.6 to 9.1 | 6.52 to 6.63 | 3.2 |
| b31cfad | passed all three, with no repeat | 2.26 | 6.38 to 6.62 | 1.7 |

The nodes' cores are no measure of a gain here, since `first-show` was losing a third of its pictures. Its emulator had too
few threads for that machine, which is the likely cause.
