# Sound: levels that follow, a fade with no memory, and what small flows cost

## The problem

1.0.0 carried no sound, and told the engineer to delay it elsewhere. Sound has to be cut on the picture's frame, by programs
that know nothing of it, and must not freeze a picture when it is missing.

## Who works out what follows

These were weighed, not measured.

| option | why not, or why |
| --- | --- |
| The desk adds the sound to each take | It cannot know whether a level is broken away when the take lands. Bookings and fallbacks that were made before sound was added would lack it. |
| The state machine follows | It reads no show file. It would need every camera's sound and venue in its state, and a migration. |
| A level holds `kFollow` or a sound, and whoever reads the cut resolves it | Chosen. A breakaway is a take of one level, which the machine had already. Adding sound appends `kFollow` to every cut. |

The price is that two replicas with different show files can follow to different sounds, for the moments that a reload takes.

The machine judges warmth by the sources that a take names, so it sees nothing of what follows. Routers therefore ask for a
camera's followers wherever they ask for the camera, and a venue sheds them with it.

## Where the fade is made

A fade at the router would have left the receiver to fade missing sound all the same. So a replica sends the new sound with the
old one's frame beside it, unopened, and one function at the receiver makes every fade.

Missing sound is known only when its frame is due, and by then the frame before has gone. Playing that frame's tail again, or
backwards, is a repeat. The fade starts from the last sample, held. That sample and its source are all the state there is, so
twins agree one frame after a restart.

A replica waits for the old sound only until half a period before the frame is due. It is often a dead venue's.

## A wrong guess

Adding a level on air was expected to leave pictures alone. The test of it found a repeat. A leased frame is salted with all
the sources of its cut, so the appended `kFollow` disowned frames that were on their way. The salt now leaves those out.

## The cost

The target was `drills/kestrel.toml` with 8 channels on every camera and output, on 5% more bytes and 10% more cores. The
samples alone are 3.1% of a picture. Each pair below ran back to back on 32 cores that other work kept at a load of 50 to 110,
so the cores are rough. They are the nodes' own, with the drill's instruments and without its emulator.

| build | length | venues' GB, without and with | cores, without and with |
| --- | --- | --- | --- |
| the first, c891c0e | 20 s | 65.4, 68.4 (+4.6%) | 12.5, 14.2 (+13%) |
| a5b3bca, which skips frames that need nothing | 40 s | 113, 118 (about +4%) | 12.8, 14.2 (+11%) |
| 50e0be3, which copies tones once | 40 s | 113.2, 117.9 (+4.1%) | 12.3, 14.6 (+18%) |

Those six runs passed every check. Of the four other full runs, one without sound passed. One without and two with failed, with
late answers in each. The two with sound met 44 and 198 stalls of the machine, and the first of those also had 56 repeats. Two pairs of 12 s under `perf` gave +10% and -2%
of cores, and +5.2% and +4.8% of bytes.

So bytes meet the target, and cores probably miss it. The noise is larger than what either change gained. The code for small
flows was left as it is: a frame of 8 channels is 17 symbols, and by these figures gets 3 to 3.5 times its bytes, not the 4 to 5 of smaller ones.

The profile is flat. No function gains more than 0.5% of all samples, and the largest are copying, looking up frames and the
recorder's names. A sound frame costs as many lookups, requests and lanes as a picture of 30 times its size. Two options were
not built:

| option | would save | its price |
| --- | --- | --- |
| Send a camera's sound in the same batches as its picture | a system call for each lane and frame, at both ends | Both must be on one worker, and the sound must wait for the picture's pace. |
| Code a venue's small flows for a hub together | most of the work for each flow, and some parity | Twin gateways must hold the same set of flows for a frame, though requests reach them at different times. A late flow would hold up the rest. |

The first was built later: [riding-sound.md](riding-sound.md).
