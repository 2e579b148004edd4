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

## Fresh seeds

Those 400 seeds had been fitted. Each row here is a build with the mends above it. Rows that say *new* ran seeds that no earlier build had seen. Those that have been mended are kept in `TableSearch.HardSeeds`.

| mends | seeds | failed |
| --- | --- | --- |
| none | 3,000 new, from 1001 | 20 |
| A period belongs to the first picture that the stream *carried* in it, and not the first that this twin *used*. By arrival, a frame has one timestamp, and a takeover waits until the other twin must have stopped. | the same | 1 |
| Lost pictures are reckoned by the quicker twin. | 6,000 new, from 10001 | 16 |
| A leap is known by its step. By arrival, frames only rise. A key waits with its fill. A gateway remembers how far it used the clock that a stream has left. | 6,000 new, from 20001 | 2 |
| What waited at a twin that was cut off is dropped. | 12,000 new, from 30001 | 3 |
| A timestamp that is too old for its segment does not fall through to an earlier one. A restarted twin uses no table that it may have changed. | 12,000 new, from 50001 | 4 |
| A clock that is in use is left only by asking. | 12,000 new, from 70001 | 1 |
| A loss is at least one picture. | 12,000 new, from 100001 | 1 |
| A twin that returns gets its full time to answer. | 12,000 new, from 200001 | 3 |
| A restarted twin lays past its start. A straggler from before a jump back is known by its sequence number. | 12,000 new, from 300001 | 1 |

Nearly all had one shape: a twin judged by something that the other could see differently, such as what it had used, when a packet came, or when it looked. Mends were made in batches, so none has a figure of its own.

At a lone gateway, 7 of 3,000 new seeds had one wrong key at the start, where the key had settled a picture before its fill. A fill now takes up its key's timing, and 6,000 more were clean.

**Cost.** On the seeds from 1001, lost pictures went from 276,591 to 297,867 of 4,738,913, and lost cues from 41,757 to 47,610 of 3,039,245. That was measured before the last two rows.
Where timestamps are of no use, a takeover then cost 1.5 s, which the next section undoes.

**Wrong guesses.** That a timestamp which is odd by its arrival can be left uncounted: a twin that has just become late finds it on time. That eight steps show a stream's longest: a 64 Hz clock at 60 frames a second has one in fifteen.

**A regression,** found on real processes: a packet that came between two locks of the clock hid the step, so the table stayed in the old time and the camera was dark. Test: `Stamps.AFreeCameraAirsAgain*`.

## A takeover by arrival

To stop seed 2979 airing cues twice, a takeover had been made to wait 1.5 s, and `TwinGateways.TheSecondStandsBy*` eased from 0.5 s to 2 s. The limit is back.
No table joins two numberings by arrival, so a twin that returns from a short cut can repeat pictures as well as cues. It must have stopped before the other begins.

| option | result |
| --- | --- |
| Pictures at once, and only cues wait | The test below fails: packets get two frames. |
| A lease of 300 ms from the last news, which comes every 210 ms | 3 repeats past the limit. I had guessed that a death is known in 100 ms. In that show it takes 261. |
| **A lease of 170 ms, and news every 42 ms for a venue that has such a camera** | Within the limit. Cues keep the 1.5 s. |

`Table.AirsNothingTwiceIfATwinThatNumbersByArrivalIsCutOff` tries cuts from 0.1 to 1.8 s.

## Two small jumps in one loss

In seed 311588 timestamps jump 0.85 periods ahead, and come back two pictures later. One twin withheld the leap, and sent the next picture a frame ahead. The other lost both, took them to have kept their pace, and gave that frame to the third.
The sender could stop and ask at each small jump, which costs a word to the twin at both. Instead the twin that has lost two or more assumes the most that a table allows: that they were numbered 1.25 periods ahead.
It drops one or two more pictures, which its twin sends. On 300 seeds from 400001, this and the 300 ms lease together took lost pictures from 28,310 to 28,314 of 471,833.

## A delay that lifts for a moment

The release kept the frames of pictures that seemed 2 periods early for under a second. That case had been left out of the ported test, and it failed: one such picture cost 3, and moved the next 50 by two frames.
They now keep their frames if the timestamps have had no leap or loss for a second. An early picture is known to lag its sound, which a late one is not, so this holds only up to the 45 ms that viewers do not notice.
The release allowed 200 ms. On the same seeds, this alone took lost pictures from 28,314 to 28,287, and those numbered ahead from 430 to 445. Test: `TwinStream.ASlipIsCalledOff*`.

## Twins that get the time together

`FollowAPause*/0` gave the first picture two numbers, or failed by what followed, on 10 of 16 draws of the network. A gateway takes a twin that lacks the show's time for gone, and heeds nothing that it says.
So at a common start each was gone to the other, and the second counted its 500 ms of notice from before it had the time. If both then got it within one passing of news, each laid a table at once.
`TableSearch.*` could not find this, since its gateways always have the time. `TwinStart.*` sets the two moments, and draws nothing.

| mend | without it alone |
| --- | --- |
| The notice begins only once the gateway has the time | Pictures get two frames in 12 of `TwinStart`'s 80 scenes |
| Routers go on telling a twin that lacks the time, so the notice also outlasts its news | They do in 5, where the first is cut off for under a second just as it gets the time |
| Until it has the time, a gateway dates news by the routers' clock | By reading: a host that was an hour fast dropped every cue that had to wait, for that hour |

With all three the 16 draws pass, and with all three off the same build fails 10. The cost is up to 1.7 s at a free stream's start, if only the second gateway has the time.
A gateway that loses the time and has it again between two pieces of news does not give notice anew.

## What is left

- A takeover by arrival allows for [late news and a late camera](wrong-answers.md#a-twin-that-hears-late), but not for a way that shortens unseen.
- Every batch of new seeds has found something, so there are likely to be more at about one in 10,000. There is no proof.
- Two encoders under one SSRC still give [two versions](wrong-answers.md#two-versions-of-a-frame) until their checksums have been compared.
- The show file cannot say that two cameras share a clock. They are found by their address and timestamps.

## What a gateway cannot know

Each is a pair of histories that give the same packets at the same times, and want different answers.

| one history | the other | so |
| --- | --- | --- |
| A free camera pauses for 100 ms, and its timestamps leave that out. | Its way grows by 100 ms. | Pictures keep their frames until the table follows. To drop every late picture would turn all jitter that the delay was set to absorb into repeats. |
| A locked camera's clock is 1 s slow from its first packet. | Its encoder takes 1 s. | The timestamp is believed. One that leaps ahead alone differs from any latency, so that picture is now dropped. |
| An encoder restarts on a new port. | It pauses, and a stray starts on its machine. | The gateway [asks whether the old port is closed](bug-stray-encoder-airs.md#in-the-cameras-pause). Behind a firewall the two still look alike, and only `sender` with a port parts them. |
| At twins, a free camera is 150 ms late for four fifths of each second. | The same delay comes once, and passes. | The pictures that are on time show that the table is true. To follow the late ones would air every picture 150 ms from its instant, so they are marked repeats. |
| An inserter ends a frame at its marker, and has no more cues. | It goes on after its marker for the first time, and this twin loses that packet. | The frame passes for whole. Only a later packet shows the loss, and none may come before the frame must leave. |
| A sound goes from 48,000 to 44,100 samples a second. | Its queue grows by 81 ms a second. | They differ only once the queue would have overflowed. To be silent sooner is to be silent for queues, which is a known issue already. |

A stray on another machine wins if the camera is away for a second after a gateway's restart. That one can be made to cost time, by barring other machines for good. It was not: a show
that is rehearsed in one place and aired in another would start with every camera dark.

## The rules at 4.0.0

Rows from two machines combine only if both hold the same bytes under the same frame number. Each packet bears a checksum of
its whole frame, called its version, and a router never combines two versions. A gateway that has lost a packet of a picture
sends nothing of it, and its twin's rows are enough.

Five times a second, each twin reports on each of its RTP streams, and the routers pass that to the other.

### The lead gateway

Take a camera that runs free, and whose pictures come almost midway between two frames. One gateway may find a picture a
little nearer to frame 100, and the other to 101. So each stream has a **lead gateway**, which decides its timing.

- For pictures and data it says when their [table](../docs/twin-gateways.md#the-table) must change.
- For a sound that runs free it publishes a **course**, which says how to resample the next 3 s.
- **The quicker arrival is the truer.** A network can only delay a packet, so the lead gateway times the stream by whichever twin hears it
  first. Lateness at one twin moves nothing, even if that twin leads.
- **A twin with the same packets always sends**, with the lead gateway's timing. They are the same if the SSRC is, and the checksums of
  recent frames agree. For data the SSRC alone decides. A twin with other packets sends none.
- A gateway that has had no word from a router for 1 s sends nothing, since it may have missed a change, or the other may now lead.

The first gateway leads a new stream, unless the second has both the stream and the time before it does. The other takes over in these cases, and then goes on leading:

| the lead gateway | the other takes over | if they have the same packets | if not |
| --- | --- | --- | --- |
| is heard by no router, does not have the show's time, or has not had the stream for 400 ms | at once, keeping the timing | costs nothing | costs the frames until then |
| has lacked three more frames than the other, or most routers hear it far worse | only if they differ, at a frame 300 ms ahead | costs nothing | costs the frames that the lead gateway loses until then |

"Far worse" is 60 ms slower, or with under 70% as much getting through.

### The table

Each source has a **table**, which gives the RTP timestamp at which each frame begins. Both twins look every packet up in it, and an
entry that either has used is never changed. So a picture or a cue gets one frame or none, whichever twin hears it and however late. A lone gateway
keeps the same table, and changes it at once.

A frame holds what is stamped from its boundary up to the next: one picture, and all the data. The boundaries are kept in the gap between the last 64
timestamps, which may therefore scatter over most of a period. [Streams on one clock](../docs/rtp.md#streams-on-one-clock) get the same boundaries.

To change the table, one twin asks, and stops using it where the change would begin. The other makes the change, past all that it has used itself.

| the source | the table changes | meanwhile |
| --- | --- | --- |
| drifts, so that a picture must be left out or repeated: a **slip** | at a frame 3 s ahead | nothing is lost |
| comes over 1.25 periods early, or 200 ms late, or its timestamps go back or jump | after a word to the twin | pictures are marked repeats, and cues wait |
| comes up to 200 ms late at both twins, or its pictures up to 45 ms early with no jump or loss | likewise, once that has lasted 1 s | it keeps its frames, since the delay may pass |
| is new, has a new clock after 2.5 s of silence, or has been silent for a minute | at once at the first gateway, or else after a word to it | cues wait |
| has timestamps that do not keep pace with its frames | to name one gateway, which numbers them by arrival | the other stands by |

Timestamps that have gone back no longer name one picture. So a twin gives no picture a frame that an earlier one could have had, whether it sent that one, dropped it
or lost it. That holds until the timestamps have caught up, or both twins have seen the same jump and changed the table for it.
Neither sends a free picture whose timestamp leaps, so one wild timestamp shuts out no others.

A cue that has waited too long for its own frame airs in the next that it can reach. A twin that gets no answer makes the change itself, 1.5 s after
the other's last word or 2.5 s after asking. Cues that waited for it are then dropped, since the other may have sent them.

### The price

- A stream that runs free waits up to 300 ms at its start, until both twins have timed it. One that reaches only the second
  gateway waits 1 s.
- For about half a second after a stream starts, only the lead gateway sends it, since nothing has yet been compared.
- A jump in a free source's timestamps costs three pictures, and the time for a word to reach the twin. A jump back also costs its own length, if a twin
  hears late or loses the packet at which it happens.
- A cue that is stamped between two frames may air up to 1.2 periods from its instant.
- A twin that has lost a packet of data sends the rest of that frame a period later, marked as partial. It airs only at a receiver that does not get the whole frame.
- A free picture that comes late after a loss may follow a jump back, so that twin sends none for as long as it is late. After losing two or more, it also leaves the next one or two to its twin.
- A twin that is left alone has only its own arrivals. If those are late, it moves the timing to them.

## Twins that get different packets

Two separate encoders are not one camera, even if they are fed the same picture. Then only the [lead gateway](../docs/twin-gateways.md#the-lead-gateway) sends it,
and the other raises `twins_disagree`. The same goes for a sound, for data, and for a camera whose
timestamps do not keep pace with its frames. The other takes over if the lead gateway is lost or half works, but that costs the frames
that pass before it knows. Where timestamps do not keep pace, a gateway that was only cut off could send the same packet again. So it sends such pictures
for only 150 ms after a router's last word, and the other waits that long, or a round trip if that is longer. Their cues are dropped for 1.5 s.
A word that was held up is worth that much less. The taker also counts pictures from the last that its twin reported, and drops those that the twin may have had first.
If it lost that one, it waits 2 s. A picture can air twice only if the camera's way to a twin shortens just as that twin is cut off.
