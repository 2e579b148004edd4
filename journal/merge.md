# The merge

## Problem
Packets of one frame come by several paths, from several senders, in any order, some twice and some seconds late.
768 flows must merge without anything piling up, and no frame may be built from two versions.

## Options
| option | what decided it |
| --- | --- |
| Take the first whole frame from any one path | Arithmetic. At 0.1% loss, 42% of 541-packet frames have a hole on any one path. Not built. |
| A reorder queue for each flow, as SRT and RIST keep | Its length follows the worst path, and a path 5 s behind holds 5 s of video. Not built. |
| A ring of slots for each stream, one bit for each packet | Chosen. A late packet costs one comparison, and memory follows the delay alone. |

## What a slot holds
The obvious slot is one buffer as long as the frame. Once a camera is spread over three routers, each holds a third
of a frame that is twice its size, scattered over that buffer. 192 cameras for 11 frames would be 3.2 GB at each
router, mostly untouched. So a slot is a table of pointers to symbols, which are taken from a pool in order of
arrival. Measured with 192 cameras at 300 Mbit/s: 1.6 GB a router, including what it fetches for air.

That had a second gain, which I had not planned. A picture is a list of pointers, so an output frame is just a
symbol that lists the layers, followed by the cameras' own symbols. A router never copies a picture: it decrypts
once and encrypts once.

## Authenticate, then touch
A packet is decrypted straight into the pool, at the next free symbol. If its tag fails, that symbol is given back
and no slot has changed. A copy is dropped on its header alone, which anyone can forge, but that only drops a
packet that was not needed.

## Wrong guesses
- **That the nonce could be (stream, frame, index).** It saves eight bytes, but a venue whose clock relocks can make
  one frame number twice under one key. A counter cannot repeat.
- **That a slot could simply be freed when its time had passed.** A path that runs 210 ms behind would then open it
  again, and its packets would be decrypted for nothing. A closed slot keeps its number until the ring comes round.
- **That a thread could send one batch for each turn of its loop.** It took in up to forty in the same turn, so under
  load sending starved. Each now gets half a millisecond (bbf7e06).
