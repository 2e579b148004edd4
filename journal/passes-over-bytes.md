# Kestrel without AVX-512

## The problem
On 32 virtual cores of an EPYC 7003, `drills/kestrel.toml` had about 1,400 repeats. The guess was that the machine was always too slow.
Counted by the second, every repeat fell in the two seconds that have 400 switches and the death of `london/r1`. A calm second took 17 cores
of nodes, and the burst sends 1.6 to 2 times the packets. A core also slows as the others fill: the cipher took 361 ns a packet alone, and 682 with all 32 busy.

## Four causes, each hidden by the one before
Each row adds to those above it. Runs of under 40 s still have the whole burst.

| change | repeats, each run | where they fell |
| --- | --- | --- |
| none | 1,408 | everywhere |
| a quicker cipher, and cheaper test frames | 698, 650, 953, 677 | everywhere |
| no backlogs in a burst | 92, 51, 48 | `uk`, once the router was dead |
| no router of a busy hub has one worker | 13, 9, 0 | `world`, in London |
| the emulator knows which routers hold a production's cameras | 166, 202, 206 | `uk` again |
| the same, with the emulator's media at a higher priority (not kept) | 221, 172, 224 | `uk` |
| a node's ports are spread over the emulator's shares | 0, 2, 1, 5 | `world`, in London |

The last row also has [fewer bytes](earlier-figures.md#kestrel-at-200) from the venues. No run passed: those with no repeat had late answers, or frames skipped in a stall.

### The cipher
It was a quarter of the nodes' time. ipsec-mb 1.3 uses VAES only with AVX-512, and this processor has the one without the other. In ns for 1,408 bytes:

| | EPYC 7003 | the same, all cores busy | EPYC with AVX-512 |
| --- | --- | --- | --- |
| GCM, ipsec-mb | 361 | 682 | 118 |
| OCB, libgcrypt | 179 | 263 | 163 |
| OCB, with a last block that is not whole, as in a real packet | 210 | 314 | 188 |

Neither wins on both, so each sender chooses, and its session says which. The price is a second library. Cipher code of our own might beat both, and was not
built: it is the last thing that a project should write for itself.

### Backlogs
Eight takes could wait for a [backlog](cold-cuts.md) at once, but each gave its place to the next. So backlogs ran all through the burst, and three routers fetched each.
In the simulator at 150 Mbit/s, packets between a hub's routers rose from 24,000 in 100 ms to between 46,000 and 96,000. Now they are 22,000 to 36,000 after the first 200 ms.
**The price is slower cuts in a burst.** The median went from 110 to 170 ms, or from 275 to 310 with the wait in the queue. The 99th percentile went from 379 to 357, or from 797 to 820.

### One worker
`london/r2` and `r3` had one worker each, for under three outputs. With `r1` dead they made all of `uk`, with no standby, while five cores stood idle.
A lower threshold would add a load at which a growing show is refused a reload. So a router's number now steps when its first neighbour's does.

### The emulator
Only one thread can serve a share, and the ports of neighbouring nodes lay in one. The wrong guess was that a better estimate of each node's traffic would do. It moved the full share
from `r1` to its neighbours, and the latest packet went from 110 to 160 ms late to over 500. With each node's workers dealt out in turn, over twice the shares, it is 14 to 25 ms.
The emulator takes 3.4 cores where it took 3.0.

## Savings that only a drill gets
Test frames were hashed and copied, 7 GB a second, though most are never sent. Now a frame points into one loop of noise, and a reader compares every byte with it.
The loop stays in cache, which flatters a gateway. The recorder also decrypted each output's packets a second time. Together these were 1.1 of 7.3 cores at 150 Mbit/s.
In the one-camera benchmark they cannot be told from the noise.

## Real RTP
Of the threads that take in cameras, copies were half of the time: out of the kernel, into a frame's packets, into its picture, and into the pool. The picture's hash was a tenth.
One picture buffer for all of a thread's cameras, with XXH3 in AVX2, gained nothing: 1.99 to 2.12 cores at the gateway, against 1.99 to 2.13. It was not kept.
Of the threads that send outputs, two fifths is one lock in the kernel, most likely for waking the reader on loopback, which a real network would not cost.

## Where the limit lies
The burst's second still takes 19 to 21 cores of nodes, 6 or 7 of the emulator and 1.7 of the stall watch. The repeats that are left are nearly all `world`'s in London,
in the second in which its replica there dies. The likely cause is that the far standby, which starts 20 ms before a frame is due, must then code and send eight outputs at once on a full machine.

`every-camera` had 1.12 times the needed bytes from its venues, of about 2, when gateways took 13.6 cores, the emulator 8.4 and routers 6.5. It needs about twice this machine.
