# Twin gateways wait, and do not guess

## A takeover by arrival

**The problem.** A camera whose timestamps are of no use is numbered by its arrival, by one twin at a time. The taker [counted pictures](wrong-answers.md#a-twin-that-hears-late) to reckon how far the other had got.
If the camera's way to the other shortened after its last report, the count was short, and pictures aired twice: `Table.NothingAirsTwiceIfTheWay*`.

| option | verdict |
| --- | --- |
| Bound the shortening by the least lateness ever seen | A queue that was there from the start is never seen. |
| Delete the counting, and have pictures and cues wait 2 s, the longest delay | A cue that waits is lost. That is 2 s more of lost cues at each takeover. |
| Place no picture for 2 s, and count only for cues | Tried. A table that nobody uses lapses, and its data with it: in 31 of 39 takeovers no cue aired even 3 s after the twin was back. |
| **Number pictures as before, and hold them back for 2 s** | Built. Cues go just as they did. |

**Cost.** Such a takeover has 2.5 s of marked repeats, where it had 0.5 s. A camera with usable timestamps loses nothing. A cue still rests on the count, though none aired twice in that test.

## Data that is called whole

A frame that ends with a marker is called whole. If the inserter goes on after its marker for the first time, and one gateway loses that packet, the twins have two whole versions: `DataIn.KnownBug*`.

A frame that is not called whole needs [proof](twin-receivers-proof.md) at twin receivers, and with one twin and one replica down there is none. So each frame more that is doubted is a cue that can be lost.

| option | verdict |
| --- | --- |
| Whole only if the very next packet follows | Every lone cue would need proof. |
| Not whole if a packet is known to be missing after it | One lost packet would then cost the frame before it too. |

Neither was built, since that loss was shown first: `TwinContent.WithOneTwinAndOneReplicaDown*`. `Table.TwinsCallALoneCueWhole` guards the gateway's side.
Both would be safe once a twin can have proof from one replica.

## A twin receiver that is left with one replica

`*TwinLegs.KnownBug*` stays open, and nothing was built. The survivor has lost the count of sequence numbers. It sees the same whether its twin and the other replica are dead, or are alive and hear only each other, and there a new count would mix two legs' packets.
Only the third router can break that tie, so the fence would have to be in the schedule, with rules against leases and cold starts.
