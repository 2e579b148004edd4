# Moving a production, and spares

**Problem.** The schedule could change a seat's router, but no node did. A file that named other routers waited for an order, which began afresh and
lost bookings and locks. A dead router stayed a missing third until somebody replaced it. [docs/moves.md](../docs/moves.md) has the design as built.

## Choices

None of the options that lost was built, so they have no numbers.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How do nodes learn the seats? | A 4-byte digest in each probe. A node fetches the table from a router whose digest is new to it. | Routers push each change until it is acknowledged. | A push must know who has restarted or lost a disk. Probes already tell of versions in this way. |
| When is a seating announced? | At every claim and generation. | Only when the routers differ. | A claim can be announced and then lost with the power. The routers restart on their old seats, and would never correct it. |
| How does the picture cross a change of seat? | As it crosses a crash: the other replica carries on. The next seat waits until the newcomer is warm. | A third replica that overlaps with the leaver. | Receivers, twins, receipts and venues all count on two. The price is a second at each seat with no fault to spare. |
| Which routers make an output? | The file's, with a seated router standing in for each that has no seat. | The same places in the list. | From r1 r2 r3 to r2 r3 r4, the seats end as r4 r2 r3. Going by place ignores `replicas`, and changing rules at the last seat can replace both replicas at once. |
| Who founds an ordered era? | The seats' routers that are there, and wanted ones for the rest. | The file's routers. | The only good disk may be a spare's, or that of the one old router that is left. |
| Which spare? | By default, one in the dead router's hub. | Any of the seats' hubs. | A hub that is cut off for 30 s would leave two seats in another, for good. |
| How does a window change? | The receiver glides to it. Twins start on a frame that the version or the seating names. | A restart, or a `window_change` key. | The default window follows the seats, so no file can name the frame. |

Three holes in the design showed while it was being wired:

- A spare stood in for its router for ever, so no file could give the seat back. It now does only while it is one of the spares, and stops once the file names it.
- Nodes ignore an earlier era, but a catalogue that has been ordered to start may know of none. Its eras now begin 1,024 above those of the last.
- A router that had stalled alone never asked the catalogue for an era, so an order would have begun without its disk.

## What the tests found

All in the whole-show simulator, with hubs 40 ms apart. Moves within a hub, spares, and faults at each stage passed at the first run.

| fault | cause | mend |
| --- | --- | --- |
| 3 repeats on every output, at the first seat in another hub | Leases end there, and the lead rises by over 100 ms. Several ticks were committed at once, past the last that was due a lease, so copies that had been sent ahead were never confirmed. | Leases go on until one has been *sent* past that tick. |
| 4 repeats at the second seat, in 6 of 17 seeds | A member forgot its hops as it committed the claim. For the rest of that turn it waited 12 ms, so it began classic ballots on every open slot. | It forgets only what it had learnt of the old routes. |
| A hub that had been ordered away logged a `restart` row 0.8 s after it came back | Its cold start was quicker than the first link to another hub. | A start waits until it has the news of every other router, or for 1.5 s. |
| That hub started all the same if the new routers were off | It takes seats only from routers. | It makes no start while all its receivers say that they play a later era. |
| A production that had been added again began afresh when it moved | It had founded its predecessor's era once more, so the catalogue still owed it a first start. | A member ignores the eras of earlier productions. |

The first guess at the second fault was that the leaver goes without sending its last votes. A trace of each commit showed waits of zero instead. Its mutant was no longer caught by 16 seeds once other work had
shifted their timing, so `Budget.ANewRouterInASeat*` holds that rule.

In 2,000 storms of changes, which drew 2,449 moves and ended with 79 spares in seats, no promise was broken.

On real processes, in one run each: a move to three other routers gave 1,203 pictures and no repeat. Two routers killed 45 s apart, beside one spare, gave 2,455 and none.
A move to another hub and back, with the window gliding each way, gave 1,506 and none.

## The log after an order

A root volume that an order began now names an unknown predecessor, so a search before it is in doubt until some earlier volume is known.
That needs no desk to have seen the old routers. The plan was then to delete the desks' witness and `could_hide_a_log`, but each still catches a case that nothing else does:

- After orders away, back and away again, the last routers start from their own old schedule. Only a desk may know of the stay between.
- An earlier release, or an earlier production of the same name, can have left a log on other routers with no order at all.

## What is left

- A router that is wanted but has no seat, such as one that a spare has replaced, reports to the three on every tick.
- Each change of seat copies the show, stills included, on every node's control thread. That has not been timed on a large show.
- Three old routers that are all put back to disks from before a move, unseen, and reach no other router as they start, found a generation that outranks the real one. That is three bad disks.

## The log after an order from a router that lagged

A tester found that it passed for whole without the cuts that the other two had acknowledged, since a router took every inherited volume to have ended.
The volume that an order begins now has an unknown `previous`, so the one before it ends only by the word of its own routers. A field of its own
would have said that more plainly, and changed the store's format on the day of the release.
