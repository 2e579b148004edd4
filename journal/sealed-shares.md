# Keeping sealed what a router does not air

## The problem
With every camera carried, a router decrypted 2.2 packets for each one of data, and aired a sixth of the cameras. In `perf`, the cipher with its waits for cold memory was the largest
item of a router's workers. In Kestrel, too, half of what comes is parity, and half of the cameras are previews.

## Options
| option | what came of it |
| --- | --- |
| Drop carried packets unread | A cut to a carried camera must be warm, so they have to be kept. |
| Keep all sealed, and believe the headers | One flipped bit in a header would claim a frame's slot, or its version. |
| **Open the first packet of each run, and keep the rest** | A run's headers are alike but for index and counter, so one packet vouches for all that the router acts on. Chosen. |

The sealed packets lie outside the merger, which still takes only what is authentic. So no sealed packet can stand in for a good copy: a second copy is kept too.
They are written with streaming stores (SSE2, so on any processor), since nobody is likely to read them. A fetch opens exactly the symbols that `Nack::fill` would have chosen,
so neighbours get the same answers as before.

## What it gained by itself
A quiet 32-core EPYC without AVX-512. Half of `every-camera` (96 cameras) for 5 s, three runs of each, in turn. Cores include the link layer.

| | routers | all |
| --- | --- | --- |
| without | 6.68, 6.19, 6.61 | 17.00, 15.78, 16.81 |
| with | 5.26, 5.24, 5.29 | 15.44, 15.36, 15.56 |

That is a fifth of the routers. Storing a sealed packet still takes 0.56 of their cores, and the kernel's copy 0.96.

## The judge
Check 7 counts rows, and would now count rows that nobody has checked. So the recorder has one frame in 32 opened before it is released, the same at every router, and only authentic rows of it count.
The check allows one loss in 1,000. `SealedAudit` corrupts all but the first packet of each run of one camera, and check 7 fails.

## Wrong guesses
- The decryptor remembers the last authentic header, and I let that vouch for a run. A run of ten false packets behind a true one was then kept. It did no harm, but each run now has to have its own true packet.
- Packets that were never opened were counted nowhere, and the test that every packet is counted once found it. They are surplus.
- At first frames of 18 packets were sealed too. They have nothing to gain, and the least size is now 100.

## Left
Packets that jitter has scattered come singly, and each is opened. A surplus copy is still read from the kernel: to drop it unread, a real socket must peek first,
which is a second system call for every batch, and with GRO at the batch's last header too. A rough trial under the layer, which peeks anyway, gained 6% of `768-flows`. It was not built.
