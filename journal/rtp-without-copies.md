# Real RTP at both ends

## Problem
Kestrel's drill has test signals, which cost nothing until they are sent. Real cameras all arrive, wanted or not: 5.05 million packets a second, of which a fifth go on air.
Adding up smaller runs gave 31 cores for the show, against 12 with test signals. It had never been measured.

A gateway copied each packet into its frame's buffer, copied that into a bare picture, hashed it, and copied it into the pool. A receiver copied each picture out of the pool,
copied that into payloads, and copied each burst once more.

## The instrument
`bench/rtp_show` plays a drill's show with cameras and monitors of its own, which share only the RTP header's code with the nodes. Each picture is new, and is compared with the one
that the acknowledged cuts call for. The cameras are genlocked, and send bursts of 8 that GRO keeps together. Loopback charges a packet's way through the kernel to its sender, so a
gateway pays less than on a real card, and a receiver more.

Unless it says otherwise, a figure below is from 8 cores of a busy Xeon virtual machine with AVX-512. The show is an eighth of Kestrel: 24 cameras, 5 outputs, one hub.

## The floor
A small program sent bursts of 8 to six sockets, and read them on another core. Figures are ns a packet, in two runs.

| the reader | every 1 ms | every 4 ms |
| --- | --- | --- |
| reads into a buffer in cache, and keeps nothing | 400, 347 | 277, 274 |
| then `memcpy` to a ring | 672, 640 | 631, 572 |
| then streaming stores of 16 bytes | 540, 471 | 414, 424 |
| then streaming stores of 64 bytes | 448, 447 | 369, 373 |
| reads straight into the ring | 470, 484 | 390, 355 |

| the sender, four runs or more | |
| --- | --- |
| from a buffer in cache | 723 to 1,045 |
| gathers a burst from memory, and sends that | 1,221 to 1,312 |
| the same, and prefetches the next | 1,106 to 1,249 |
| gives the kernel 24 pieces | 1,190 to 1,402 |

So 24 cameras cannot cost under 0.23 of a core, or an output under 0.03. For Kestrel that is 1.9 and 1.3 cores.

The guess was that no copy at all would win, at each end. It only draws. Reading straight into a ring would also need room for 64 kB at each message, since GRO's batches have any size,
and gathered sends would need another kind of batch through every socket and test. Neither was built. Nor was the prefetch, which is within the noise.

## What was built, and each step's gain
| step | cores of its threads: before | after |
| --- | --- | --- |
| A receiver lays out only the payload headers, and gathers each burst from the frame's symbols | 0.26 | 0.18, 0.17 |
| A gateway streams each payload once into the pool. A picture is views of those, and its worker copies and hashes it when it is first sent. A batch's sender is looked up once | readers 0.98, 0.99; workers 0.28, 0.29 | readers 0.45, 0.44, 0.45; workers 0.34 in each |
| A reader sleeps up to 5 ms in mid-frame, and wakes when the next frame should end | 0.44, 0.45 | 0.40, 0.39 |
| A thread's outputs fall in with its quickest. Five outputs of 100 to 300 Mbit/s | 0.16 | 0.15 |

- The packets lie in the pool that the frames had, so `check`'s memory and the pool's limit hold as before. They take 6% more room than symbols.
- A cold cut pays for building its backlog, about 0.25 ms a frame. Twins hash one frame in each sampling time, and proxies copy only while someone watches.
- The last step gains almost nothing, though in a test four outputs send their 200 bursts in under 75 wakes. Threads that wake late were probably serving several outputs already.
  A fixed grid was dropped on paper: a burst may be only 170 µs late before the bucket loses rate. So a burst goes early and short instead, and no packet leaves further ahead of its turn than before.
- Cameras that run free end their frames at different times, so their reader wakes more often than these. An input with two legs, little slack or a small socket is read every millisecond, as before.
- Counting a twin's packets now uses the code that lays them out, so each format lost its second way to count.

## What is left in a reader
These runs have 24 cameras and one output, and are one each.

| cores of the readers | with GRO | without |
| --- | --- | --- |
| `d0140889`, four threads | 0.95 (five outputs) | 1.39 |
| now, two threads | 0.32, 0.35, 0.32 | 0.87 |
| four threads | 0.37 | 0.98 |
| two, keeping only each payload's first line, as a bound | 0.27 | |
| two, reading two batches a call in place of eight | 0.35 | |

So the one copy that is left costs 0.06, and the kernel has most of the rest. A gateway has a reader for each 3.6 Gbit/s, second legs included, or two for each worker if that is more.
Without GRO, Kestrel's readers would take 7 cores in place of 2.7, and only a way round the kernel's sockets could mend that.

The first runs without GRO repeated 143 and 31 frames of 150, on the release and on this. The benchmark had 12 cameras to a thread, and with 4 to a thread neither repeated any.

## The whole of Kestrel: a miss
The aim was 13 cores. `rtp_show drills/kestrel.toml --duration-s 12` ran on a quiet 32-core EPYC virtual machine, on `d0140889` and `0fd2290b` in turn.

| | `d0140889` | `0fd2290b` |
| --- | --- | --- |
| right frames of 24,000 | 2, 4, 70 | 7,320, 5,887, 6,947 |
| cores of nodes | 18.7, 18.2, 18.0 | 16.8, 16.4, 16.9 |
| of which RTP in | 11.4, 11.6, 10.8 | 5.5, 5.4, 5.6 |
| RTP out | 3.3, 2.5, 2.1, much of it black | 3.3, 3.4, 3.3 |
| cameras, monitors and emulator | 12.2, 12.4, 12.5 | 13.6, 13.6, 13.5 |

Nodes and instruments filled the machine, and the emulator ran over 100 ms late. So neither column is the cost of a clean show, which would be more: at least 17 cores now.
RTP's threads and the cameras have the higher priority, so they got what they wanted, and the workers starved.

Eight times an eighth of the show on the Xeon had made 13.3. The error was in RTP. On this machine a packet cost 1.1 µs to take in and 3.2 to send, against 0.55 and 1.4 there.
The benchmark's own cameras, which do little but send, cost twice as much too, so it is probably the kernel. Two causes are likely, and neither has been measured:
bytes that cross between the processor's dies, and every stream having one pair of addresses, whose counter of IP ids all senders share. The streams now have an address each.
`half-kestrel.toml` is there to be measured on a machine with room. The whole needs its cameras on another machine.

**Those runs also called 577 to 15,978 frames wrong,** on both builds. The monitor did not know that a receiver sends black, marked as a repeat, until its first picture, and some outputs never had one.
It now compares such a frame with black, byte for byte. Half of Kestrel on 5 to 7 cores gave the same overload:

| of 5,000 frames | wrong, by the first monitor | by the mended one, in another run: black | wrong |
| --- | --- | --- | --- |
| `d0140889`, 7 cores | 4,476 | 4,133 | 0 |
| now, 5 cores | 3,412 | 4,416 | 0 |
| now, 6 cores | | 2,741 | 0 |

The runs on the EPYC kept no frames, and were not repeated with the mended monitor.

## One camera against RIST: a miss
In the same runs `one_camera` took 0.160, 0.162 and 0.148 of a core on `d0140889`, and 0.126, 0.125 and 0.134 now. RIST took 1.77 to 1.88 in the four runs in which it kept up,
and 1.47 and 2.03 in two in which it did not. That is from 1/12 to 1/14, where the aim was 1/22, or 0.083 of a core.
On the Xeon, the cipher is 17% of it, the kernel's copies and zeroing of pages 16%, the control threads 15% and parity 6%. All but control grow with the 2.16 packets that are sent for each of data.
