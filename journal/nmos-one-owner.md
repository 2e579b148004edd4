# Each NMOS address has one owner

**The problem.** Two receivers could be given one address, and the device then got two streams for good: if they were in different hubs, if both were asked at once, or if one did not answer.
[An earlier mend](bug-nmos-two-receivers-one-address.md) (`25ab5d7b`) was taken out, since it switched off sound streams.

**What cannot be had.** To the receiver that is asked, a dead neighbour and one that is cut off look the same, and the second may have been given the address a moment ago. So it either refuses every change while any receiver is silent,
or can be wrong until they hear each other. To refuse would stop all rerouting just when a receiver has died, and for ever where hubs' control networks are apart. A register at the routers would not end this: the cut-off receiver would
have to stop sending once its lease ran out, and a connection would then be less safe than the show file's address. Neither was built.

**The rule,** [since replaced](send-only-to-your-own.md). The later request owns the address.

| case | now |
| --- | --- |
| different hubs | Every receiver of the show is asked. |
| at once | A receiver tells of the requests that it is still judging, by trying them on a copy. Each notes its request before it asks, so one at least sees the other. Both may refuse. |
| one was away | It asks as it starts and twice a second, and gives way. |

The last row is `25ab5d7b` again, with its two faults mended:

- **A twin with old news.** A stream takes an address from another only if both twins that answer say so (`pooled`). I could not find the record of the run that showed this fault, so `GivesNoWayToATwinWithOldNews` is my own reconstruction.
- **A booking that fell due went dark.** It is now refused at its time. If it was made before the receiver heard, the stream goes back to where it was. One that was made before the other request is switched off instead: its old address may have
  gone to another device long ago.

**Twins that hear one way.** What a booking had replaced was kept only in memory, so a restart lost it. It is now in the record, which the twin reads too. Earlier records open as they did.

**Tests.** `NmosSender.OfTwoReceivers*` and the three after it, `TwinsInTurn.NorIfTheOtherRestarts*`, and `LiveNmosNeighbours.*`, whose receivers are now in two hubs.

**Cost.** A receiver that has connections asks each other receiver twice a second. A paused one that wakes [is silent until it has asked](wrong-answers.md#an-address-after-a-pause).

## The rules at 4.0.0

Before it answers, a receiver asks the show's other receivers what they send, are scheduled to, or are being asked to. So of two that are asked for one address at once, one or both refuse.
One that does not answer in half a second holds only its addresses in the show file, so another can be put in its place.

The later request then owns the address. A receiver that has connections asks the others as it starts, and twice a second. If one of them sends to its address by a later request, it switches its own
stream off, under `nmos_connection`. A scheduled activation whose address has been given away is not made, or is undone.

## When twins differ

| if twins | then |
| --- | --- |
| judge a scheduled activation differently | the one that was nearer to its time decides. But if one made it at an address that the other knew to be taken, the stream goes back to where it was |
| differ in having heard of a cancel or refusal | that activation is dropped, or the stream goes back to the later of its own last connection and the other twin's |
| each gave one address to another stream while they were apart | the earlier request's stream is switched off, under `nmos_connection` |
| have different show files | a leg that one twin's file overrules comes back from the other, once both have a file that allows it |
