# A source's clock has one table

## The problem

Four things numbered a free camera: `Numberer::snap` at a lone gateway, a cadence at twins, `PictureClock` for data, and a rule that carried data into the next frame. Each
went by the last packet that its gateway had seen, so a number depended on the order of arrival. Seven known issues came of that, and two mends had been
[taken](bug-small-jump-at-twin-gateways.md) [out](bug-cue-twice-at-a-slip.md) again. A key and its fill slipped apart too: 187 frames of 2,221 had the wrong key, unmarked.

## The property

In any order of arrival, at either twin, a packet gets one frame or none. `TableSearch.*` draws a camera's faults (jumps either way, two jumps, pauses, delays, growing
delays, restarts) and lays one twin's over each (late, uneven, lossy, one stream lost, data late, killed, cut off). It runs real packets through real inputs. It also wants pictures in
order, one picture to a frame, a key with its fill, and all well again 10 s after the last fault. The search was written with the first draft, and was never run on the old code.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | against it |
| --- | --- |
| Lay every change 3 s ahead | A jump would then cost 3 s of repeats, or of wrong instants, as it did. |
| Replace the table at once, and tell the twin | Tried before: a late twin sent old pictures under new numbers. |
| Begin a segment at a named RTP sequence number | Raw HD goes through half of all 16-bit numbers in about 0.2 s, so a late twin cannot tell before from after. A number is only compared for equality, to name one jump. |
| Let any stream on a clock lay segments for all | Two estimators that move a frame apart undo each other. One stream steers, and the rest follow it as data does. |
| One twin asks and stops, and the other lays the segment past all that it has used | A jump costs a word to the twin. With the twin just gone, it costs 1.5 s. |

Safety rests on `AgreedTable` and on `GatewayTables::make`. `TableFit` only says which segments to ask for.

## What the search found

Seeds in which each property failed, at twins. Each row has the mends above it.

| draft | seeds | two frames | order, or two pictures | wrong key |
| --- | --- | --- | --- | --- |
| the first | 200 | 26 | 14 | 61 |
| a key follows its fill, as data does | 200 | 26 | 8 | 4 |
| numbering by arrival names its gateway, in the table | 240 | 21 | 6 | 5 |
| a returning twin waits while the other decides alone; what waited from before a jump back is dropped | 400 | 15 | 13 | 8 |
| a waiting cue is not taken for timestamps that stand still; stragglers decide nothing | 400 | 3 | 7 | 5 |
| a jump back is named by its sequence number, and suspected after a loss | 400 | 1 | 0 | 0 |
| a jump back is judged only by the last picture used | 400 | 0 | 7 | 1 |
| and by the table too | 400 | 0 | 0 | 0 |

The mends were made on those same seeds. With four faults of the camera in each half minute, the last row lost 37,801 of 639,743 pictures and 6,286 of 420,641 cues.
38,594 pictures aired over 1.3 periods before the instant that their arrival gave. That counts each second in which twins wait for a delay to pass. 278 aired as far after it.
1,187 cues aired apart from their pictures.

## Wrong guesses

- That a source is off its table at 0.9 periods. A twin that hears 4 ms sooner came back just before a slip, and that cost 8 repeats. It is 1.25.
- That a twin which no router hears, and which has never spoken, is safe to decide without. At a start both laid a table, and two pictures had two numbers. A gateway now says so for 500 ms first.
- That the picture after a wild timestamp has gone back. It froze a camera for 1 s.
- That numbers which go back mean a straggler. An encoder may restart them.

## What is left

- New seeds still fail. Two runs from 1001 and from 1401 were each stopped before their 400th seed. Seeds 1014, 1071, 1502 and 1565 had a wrong key in a frame or two, or a picture out of order or sharing its frame.
  Three have two jumps in a row, and one a growing delay, each with a twin that hears badly. None is traced. In no seed that was reported did a packet have two frames.
- A twin that has lost a packet of data sends the rest of the frame, so twins can have two versions of a frame of data. Sending nothing would lose every cue that both had lost a neighbour of.
- Two encoders under one SSRC still give two versions until their checksums have been compared.
- Where timestamps are of no use, a twin takes over as soon as the other is gone. If it hears later than that took, it could send a picture again. The search has not met this.
- The show file cannot say that two cameras share a clock. They are found by their address and timestamps.

## What a gateway cannot know

Each is a pair of histories that give the same packets at the same times, and want different answers.

| one history | the other | so |
| --- | --- | --- |
| A free camera pauses for 100 ms, and its timestamps leave that out. | Its way grows by 100 ms. | Pictures keep their frames until the table follows. To drop every late picture would turn all jitter that the delay was set to absorb into repeats. |
| A locked camera's clock is 1 s slow from its first packet. | Its encoder takes 1 s. | The timestamp is believed. One that leaps ahead alone differs from any latency, so that picture is now dropped. |
| An encoder restarts on a new port. | It pauses, and a stray starts on its machine. | They differ only if the old port speaks again, which no wait can rule out. `sender` with a port does. |
| A sound goes from 48,000 to 44,100 samples a second. | Its queue grows by 81 ms a second. | They differ only once the queue would have overflowed. To be silent sooner is to be silent for queues, which is a known issue already. |

A stray on another machine wins if the camera is away for a second after a gateway's restart. That one can be made to cost time, by barring other machines for good. It was not: a show
that is rehearsed in one place and aired in another would start with every camera dark.
