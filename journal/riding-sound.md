# A sound that rides with its picture

## The problem

Kestrel with 8 channels on every camera and output is to take at most 5% more bytes and 10% more cores. [sound.md](sound.md) measured
4.1% and 11 to 18%. Pictures have since become cheaper and sound had not, so both were now missed: 6.2% more bytes over the whole
drill in the simulator, and 13% more cores on a fifth of it, live.

## Counting first

One calm second of all of Kestrel, in the simulator, with a tap on each send and turn.

| | no sound | sound, before | riding, at 35 packets |
| --- | --- | --- | --- |
| venues to routers: packets of sound, beside 1,890,000 of pictures | | 118,700 | 72,400 |
| their sends, pictures and sound together | 82,900 | 103,200 | 84,800 |
| between a hub's routers: sends for sound | | 90 | 4,500 |
| to receivers: packets and sends of sound | | 36,500 in 2,000 | the same |
| wake-ups of venues' workers | 2,880 | 3,520 | 2,870 |
| of routers' workers | 11,570 | 12,750 | 12,070 |
| of receivers' workers | 9,400 | 9,880 | 9,700 |

**The floor** is 3.1%: 17 packets for a picture's 541, with the same parity, and no send, turn or lookup of their own. A sound took twice that in packets,
and a quarter more sends. Both had one cause. Its 59 packets left together, so one run of loss could take all that a path had of it, and the parity had to allow for that.
Wake-ups were the smaller part.

## Options

| option | verdict |
| --- | --- |
| Code a venue's sounds for a hub together | Not built. In Kestrel a hub wants fewer than two of the average venue's at once, and [twins](one-media-plane.md) could not cut the same packets. |
| Make the sound part of the picture's frame | Not built, though it is the floor. A lost picture would take its sound, and a breakaway would need a picture. |
| One tall block, in place of two | Not built. By arithmetic, the risk allows about 46 packets while they leave together. That is 5.0%, with the same sends. |
| Space the sound's own sends over the period | Not built. It saves the parity, and adds sends and turns. |
| **Put one row of the sound at the front of each of the picture's batches** | Chosen. The picture's packets keep the rows apart, and the sends are there already. |

The two stay separate flows, with their own code, version and subscription. Only the batch is shared, so a sound's frames now go to the same workers as its picture's.
The sender gives the smaller parity only when it has found a seat for every row. Otherwise the sound goes alone, as before. A picture of under about 500 kB has too few batches
for 8 channels. A real camera's sound may be whole a little before or after its picture, so it waits up to a quarter of a period, or joins a picture that has begun to leave.

The price is a fetch. With 59 packets each router had enough to decode alone, by luck.

## How much parity

`code_risk --frame-bytes 23048`, with and without `--rides`. Each cell is the frames lost of ten million at 1% loss, in runs of 4 and of 30.

| | packets for each of data, at 0.5% loss | a router dies | a path dies | a twin dies | a fifth is lost at once, of 300,000 |
| --- | --- | --- | --- | --- | --- |
| alone | 3.47 | 0; 27 | 0; 18 | 1; 30 | 4; 675 |
| riding, each row lost on its own | 2.06 | 78; 7,340 | 0; 6,046 | 3; 2,024 | 400; 3,275 |
| **riding, two rows lost together** | 2.41 | 0; 10 | 0; 17 | 0; 81 | 0; 85 |

The second row ("Measure the risk of a frame that rides") took 3.8% more bytes. It met the gateway's stated aims, and was still a hundred times worse than before in long runs, so it lost.
The third takes 4.5% over the whole drill. Stereo goes from 4.0 times its data to 3.0, and is better in five of the eight cells. It is worse in runs of 30 when a path dies (91 for 19) or a twin (5 for 0).

## A wrong guess: that riding is harmless on a full path

A queue that overflows has room only at the start of each period, and a sound that went alone left just then. Three cameras were squeezed for 3 s, at three
rates and six seeds each. Pictures had about 3,500 repeats in every build.

| | frames of silence, in the 18 runs |
| --- | --- |
| alone | 16 |
| riding until the gateway gives up its spare parity | 53 |
| riding only while the paths have room, with test tones made after their pictures | 106 |
| **the same, with tones made first, as they had been** | 42 |

What is left probably falls before the gateway has heard of the queue. It is a real price. But the third row shows how much of the first rests on the sound's being
ahead in the queue, which a real camera's is only if it arrives first.

## Cores

The **fifth** is 2 venues of 19 cameras at 300 Mbit/s, one hub, 6 outputs and 12 operators, for 10 s. Two drills ran at the same time on four cores of a busy virtual machine,
without the stall watch. Runs in turn varied too much to tell anything: a quarter of Kestrel gave 1 to 19% for these builds. Each change by itself, with no cuts, in one pair each:

| change | of all the nodes' cores |
| --- | --- |
| riding, at 35 packets | 2.0% less |
| test tones point into their own memory. **Only a drill gains** | 0.8% less |
| a sweep visits only a flow's open frames | nothing that a pair could show. It fell from 0.6% of the profile to 0.2% |
| a router looks at a large flow's frames only when their own time has come | 0.4% less. Applied to small frames too, it stopped them sharing a look |

| what sound adds | before | after |
| --- | --- | --- |
| with no cuts | 11.7% | 8.0%, 10.1% |
| with the operators | 12.9%, 13.2% | 11.1%, 10.8%, 11.2%, 10.4% |

The first figure after in the first row, and the first two in the second, are from before small frames shared a look again. Several of these runs failed
check 4 at the first cut, when both drills filled the four cores. So did one of the build before, with no sound.

So bytes are met, and cores are probably missed by about a point. About 4% follows the packets. The rest is what any frame costs, however small: allocations, which alone are 0.7%,
and lookups of frames, cuts and receipts, each on a cold cache. An output's sound is still planned, sent, receipted and recorded as an output of its own.
The next thing to try is one job and one receipt for all the levels of an output's frame.
