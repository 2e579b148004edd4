# Half the cores

The aim was Kestrel on half of 3.0.0's cores. It was missed by far: with the same emulator, on a host that kept stalling, the show takes 0.85 to 0.93 of them.

## The design that was meant, and the one that won
Routers were to pass packets on without decrypting them. That was built, and [took more cores](encrypt-once.md). A router is bound by its passes over
memory that is not in cache, and checking a seal makes the same pass as decrypting. So each hop still decrypts, and the rest was replaced piece by piece:
[runs of packets](runs-of-packets.md), [pushing](pushing.md), [the control threads](control-threads.md) and [RTP](rtp-without-copies.md). Each has its own gain there.

## Where the cores go
One calm stretch of Kestrel for each build, on a busy Xeon with AVX-512. The second has the emulator as a layer, whose 0.6 cores are in these rows and not in the total.

| cores | 3e4ad881 | with all of those, and half the workers |
| --- | --- | --- |
| gateways' workers | 2.16 | 2.11, of which the kernel has 1.05 |
| routers' workers | 4.48 | 3.81, and 1.85 |
| receivers' workers | 2.04 | 1.33, and 0.35. About 0.3 of the gain is the drill's recorder |
| all nodes, over the whole run | 11.5 | 7.9 |

The kernel and the cipher are now 4.5 cores. Two things are left to try. The kernel zeroes and fills a page for all that is sent, which is 0.8 cores.
And routers read and decrypt parity that they never use, which by arithmetic is about 0.5.

## Against 3.0.0
In turn, on a 32-core EPYC without AVX-512. The new build is 443f44fe. The host was seldom quiet: the cores waited for it for 303, 81 and 2 s in the release's
three rounds, and for 1,753, 27 and 148 s in the new build's, which were longer. Each cell has the nodes' cores, and then the repeats or the checks that failed.

| drill | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| `kestrel`, 3.0.0 | 17.5; check 5 | 18.9; 3,351 | 14.9; passed |
| `kestrel`, the same emulator | 14.6; failed, with no repeat | 13.4; 503 | 11.9; passed |
| `kestrel`, the emulator as a layer | 14.5; 232 | 12.8; 537 | 8.5; passed |
| `quickest-paths` at 78 ms, 3.0.0 | 4.4; 36 | 4.8; 67 | 3.9; 3 |
| `quickest-paths` at 78 ms | 3.8; 154 | 3.8; 94 | 3.3; 17 |
| `every-camera` | 16.6; checks 6, 7 | 18.3; 8, and check 7 | 19.6; checks 4, 6, 7 |
| `768-flows` | 7.9; checks 4, 6, 7 | 12.6; checks 6, 7 | 9.0; checks 6, 7 |
| `ten-times` at 1.5 Mbit/s | 22.1; 60,778 | 23.4; 941 | 21.5; 2 |
| `uhd` | 18.2; 520 | 22.5; 6,982 | 20.9; 4,354 |
| `long-haul` | 10.1; 2,729 | 12.3; 379 | 11.1; 39 |
| `busy-hosts` | 24.1; 140 | 22.5; 19 | 17.8; 1 |
| `many-matches` | not reached | 23.6; passed | 20.7; passed |

`every-camera` no longer takes the air, where it had 27,000 repeats. It sheds about two thirds of its bytes. At 78 ms the new build repeated more than the release in each round, which is not traced.

## Half the workers, undone
That build gave most nodes half as many workers (939a7b95, d56ebb31), which saved 5 to 13% of the workers' time. In round 2 Kestrel lost 500 frames with no stall and over half of the
machine idle, and `768-flows` and `long-haul` shed cameras with more idle still. The likely cause is single threads that were full, as [they had been before](world-saturday.md#workers), though these runs did not record that.
A slower processor must not cost frames, so nodes have their earlier workers again.

## With the earlier workers
7250d718 in turn with the release, on another such EPYC. It was busier still: the cores waited for 92 to 409 s in each round. Each cell has the cores, the repeats, the stalls, and any checks that failed.

| drill | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| `kestrel`, 3.0.0 | 13.8; 0; 8 | 17.2; 11; 670; checks 4, 6 | 16.1; 0; 670 |
| `kestrel`, the same emulator | 11.8; 0; 1 | 15.2; 0; 674; check 4 | 15.0; 0; 739 |
| `kestrel`, the emulator as a layer | 12.7; 1,334; 200; checks 1, 4, 6 | 13.8; 0; 558; checks 1, 4 | 15.0; 0; 700; check 1 |
| `quickest-paths` at 85 ms, 3.0.0 | 3.1; 0; 48 | 3.8; 6; 166; checks 1, 4, 6 | 3.3; 1; 15; check 6 |
| `quickest-paths` at 85 ms | 2.7; 0; 0 | 3.0; 3; 16; checks 4, 6 | 2.9; 4; 19; checks 1, 6 |
| `768-flows` | 11.3; 0; 0 | 8.9; 0; 463; checks 6, 7 | 8.8; 0; 489; checks 1, 6, 7 |
| `long-haul` | 11.6; 37; 334; checks 6, 7 | 10.7; 22; 495; checks 4, 6, 7 | 9.5; 34; 460; checks 6, 7 |

The three runs of the new build that had at most one stall all passed, and `768-flows` did so for the first time. Amid hundreds of stalls it and `long-haul` shed carried cameras, with most cores idle.
The recorder's own saving is in the new build's cores, since the release was not patched to have it. Kestrel failed all three runs with the layer, and one with the process. Whether the layer is harder on a stalling host is not known.
