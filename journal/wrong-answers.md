# What became of each wrong answer

Release 3.0.0 listed 100 known issues, numbered here in its README's order. Those that came of show files, identity and seats are the [catalogue's](catalogue.md).
This page has all the others that lost data (L), gave a wrong answer (W), or had been called unavoidable (P). The rule was that a node which cannot know the answer refuses, drops and counts, or repeats.
A **limit** is a case in which that is impossible, or would take a sound show off the air. The manual has each beside its promise, and its test is still expected to fail.

| # | class | issue | fate | test |
| --- | --- | --- | --- | --- |
| 26 | P | A router with bad memory airs a wrong cut | [Mended at receivers](#a-router-that-differs). With the other replica out too, it is a limit. | `TwoReplicas.*`; `Divergence.KnownBug*` |
| 27 | P | A cut airs while all disks hang | [Limit](bug-aired-cut-on-hung-disks.md). It is never acknowledged. | `AsRunLog.KnownBug*`, `aired_cut_is_not_in_the_log` |
| 33 | P | An undated take airs late | [Limit](commands-expire.md#what-cannot-be-helped). | `remote-commands.test.js` |
| 34, 35, 39 | W | Held-up commands change places, air late or undo newer ones | [Mended](commands-expire.md). | `Expiry.*`, `Overtaking.*`, `SlowRate.*` |
| 42 | L | Two saves of a page | [Mended](pages-keep-both.md). | `PagesOfAnOperator.*` |
| 55 | W | Twin gateways have two versions of a frame | [Mended for lost data](#two-versions-of-a-frame). So are [two encoders under one SSRC](#two-encoders-under-one-ssrc), unless the twin receivers are parted too. | `TwinContent.PartialData*`, `Table.OfTwinsTwoVersions*`; `unlike_twin_legs` |
| 57 | P | A stray encoder | [Mended for another machine](#a-stray-after-a-restart). One on the camera's own is a [limit](one-table.md#what-a-gateway-cannot-know). | `Senders.AnotherMachineStaysBarred*`; `stray_airs_in_a_pause` |
| 58 | P | Wrong timestamps, and a free camera's pause | One that leaps is dropped. The rest is a [limit](one-table.md#what-a-gateway-cannot-know). | `Stamps.*`; `Numberer.KnownBug*` |
| 59 | P | The wrong pitch, and a cascade's fade | The fade is mended. The pitch is a [limit](one-table.md#what-a-gateway-cannot-know). | `SoundFader*`; `FreeSound.KnownBug*`, `SoundRate.KnownBugAChange*` |
| 63 to 66, 77 | W | Cues and pictures are moved, lost or aired twice | [Mended](one-table.md), though [with no proof](one-table.md#what-is-left). A cue that comes after its frame has left is dropped and counted. | `TableSearch.*`, `Table.*`, `DataIn.WithNoRoom*` |
| 68 | W | Sound breaks in a glide | Mended. | `PlayoutStamps.*` |
| 72, 73, 79, 80, 82 | P | Too little time, processor or redundancy | They cost only time, and stay [listed](open-bugs.md). | There |
| 84 | P | A show that began on a wrong time | [Limit](a-restart-recalls-its-time.md#what-cannot-be-helped). | `KnownBug.AShowThatBegan*` |
| 85 | P | A start behind a one-way queue | [Mended for a restart](a-restart-recalls-its-time.md). After a boot it is a limit. | `Clock.AProcess*`; `KnownBug.ANodeWithAWrongHostStarts*`, `KnownBug.ANodeWhose*`, `symmetric_route_blamed_on_a_queue` |
| 88 | W | Two receivers get one address | [Mended](nmos-one-owner.md) while they reach each other. Apart, it is a limit. One that wakes [asks first](#an-address-after-a-pause). | `NmosSender.OfTwoReceivers*`, `LiveNmosNeighbours.*` |
| 89 | W | NMOS twins that hear one way | [Mended](nmos-one-owner.md). | `TwinsInTurn.NorIfTheOtherRestarts*` |
| 91 | W | A partial go, and panels at one address | [A go says what it cut](panels-one-owner.md). Panels that the desk has never seen side by side send the same bytes as one that connects again, which is a limit. | `panel-truth.test.js` |

Another operator's preview (40) was read again. The tally is that of the schedule's one preview, and the tab says whose that is, so nothing false is told.

## Two versions of a frame

Twin receivers play a camera's frame with no proof, since both replicas must have the same. A twin gateway that had lost a packet of data broke that.

| option | against it |
| --- | --- |
| Send nothing of such a frame | A cue is lost whenever both twins lose a neighbour of it. |
| All data from twins needs proof, as a still does | With one replica and one receiver down, every cue is lost. |
| **The gateway marks the frame as partial** | Built. Only that copy needs proof, and a whole one always beats it. |

The mark is one byte after the payloads. A replica reads it from the length, and so still opens no grain. A frame is whole if it follows on from the last, and ends at the next or at a marker.
So the first frame in which an inserter goes on after its marker can still have two versions that pass for whole.

## Two encoders under one SSRC

They give neither gateway any sign. To compare each frame first would add a trip by way of the routers to the delay, and to ask proof for every picture [was tried](bug-unlike-twin-legs.md), and left outputs dark.

So proof is not asked for, but disproof is heeded. Each twin receiver names its copy 4 ms before playout, keeps to it, and sends nothing if the other has named another. One note in either direction is enough.
To let the greater copy play would avoid the gap, but needs the one note that goes to the lesser. The cost is a second note for each frame of each flow. Test: `TwinContent.OfTwoVersions*`.

On real processes, `unlike_twin_legs` had no packet that differed, in one run. Each leg still had 8 whole pictures of the other encoder.

**What cannot be helped.** A twin that hears one replica and no note sees the same whether the other replica and twin are dead, or play another version. The manual promises it every picture in the first case.
Likewise a gateway whose pictures begin to differ sees the same as one whose twin has just died, where no frame may be lost. So viewers can get whole pictures of either encoder until the checksums meet.

## A router that differs

| option | against it |
| --- | --- |
| Air a cut only once a peer has shown the same checksum | The lead covers three hops, which a death uses up. A fourth would lengthen every cut, by 85 ms with hubs 80 ms apart. Not built. |
| A receiver plays neither of two copies whose bytes differ | Stills and fades may rightly differ. |
| **It plays neither of two that name different sources** | Built. It costs 8 bytes a frame. |

That alone would have caught one frame in fifty, since a receipt spared the standby whatever its own schedule said. Every receipt now names the sources, as those of leased copies did.
Leased copies cannot be compared, since a cut rightly withdraws one. The leases can: two of one tick must say the same. Tests: `TwoReplicas.*`. One spoils a router's show in a running hub, and one gives a holder two leases. None spoils a running router's schedule, so the change to receipts has no test.

**What cannot be helped.** A receiver with one copy and no other lease sees the same whether its maker is right or wrong, and no frame may be lost with one replica down. Only the first option closes that, and it breaks the stated leads.
A restarted third that finds two states has nothing to tell them apart by, and nothing more will ever come. To refuse would cost the show, and not a while.

## An address after a pause

A neighbour takes an address only after 500 ms without an answer. So a receiver whose sending threads have not run for 400 ms, or have just started, holds every address that a control system has connected until it has asked (`AddressHold`).
A heartbeat of the NMOS thread would have been simpler, but that thread saves to disk, and no picture may wait for a disk.

There were two more ways in. A neighbour passed over a silent receiver for 5 s, even once it was back. And one could answer just before it granted a request that it had judged alone.
A receiver now says that it is back, which ends the passing over, and its answer waits behind the changes under way. Those two have no test. The hold's is `LiveNmosNeighbours.OneThatWakes*`.

## A twin that hears late

Both ways in which a picture that is numbered by arrival could air twice had been found by reasoning. `TableTakeover.*` has one test for each.

| cause | option | verdict |
| --- | --- | --- |
| Old news renewed the lease | Run it from when the news was said | Routers 130 ms away would leave no lease at all. |
| | Add the show file's delay | A route that is slower than the file would keep the camera dark. |
| | **Add no more than the delay that the other twin reports, and so promises to wait** | Built. With the slowest path's delay, a takeover was one frame over its 0.5 s, so it reports about the quickest's. |
| The taker still got pictures that its twin had sent | Always wait 2 s, the longest delay | A takeover may cost only 0.5 s. |
| | **Count pictures from the last that the twin reported** | Built. It costs the lateness, and one or two pictures. To keep within 0.5 s, the lease went from 170 to 150 ms. |

**What cannot be helped.** If the camera's way to the twin shortens after its last report, the twin gets further than the count says. The taker sees the same packets and news as if the twin had died, when it must be on air in 0.5 s.

## A hub that is cut off

A desk called an output `absent` once most of its feeders had lost the hub, since it then had "nothing to air". It has its fallback. That is now `unheard`, with the same cause, so a dead hub reads NO REPORT too: nobody outside can tell them apart.
A receiver that only the desk had lost was `absent` as well, because its routers answered. They now say whether they hear it. Tests: `AirFromAfar.*`.
One that neither they nor the desk hear is still called off air. It may be repeating, or be fed by another hub alone.

## A stray after a restart

A running gateway bars other machines for good, but its restart opened the input after a second. Barring them through every start had been set aside, since a show that is rehearsed in one place
and aired in another would begin with every camera dark. The two differ in how long the gateway was off. It now saves its holders each minute, and keeps the bar if that file is under an hour old.
The hour is a guess at the least time in which a gateway changes venue. The cost is that a restart no longer swaps an encoder.

## Stores at the upgrade

Two issues lost data at the first start on an earlier release's stores. Both had been put down to a lack of evidence, and the disks had some for most of each.

| case | evidence | now | test |
| --- | --- | --- | --- |
| A rehearsal that began on a copy outranks two sound stores | A generation that acknowledged anything is on two disks, and this is on one | The start waits for an order | `RehearsalAtTheUpgrade.*` |
| A rehearsal's cuts join the log | The same, or another origin | The same. No router tells another of older rows until its productions have started, so emptying the store is the whole cure | Those, and `MigratedLedgers.WaitFor*` |
| From 1.0.0, the file drops what is locked or booked | The stored schedule, which can be replayed with no write | The router refuses to start | `OldFolder.StartsNoRouterOnAFileThatLacks*` |
| From 1.0.0, another `stores` | Nothing names the old place, but the bundle is of version 1, and its successor now says so | The router refuses the founding | `OldFolder.IsNotFoundedBy*` |

To wait for an order was the other choice for the last. By then the show is founded on the empty stores, and going back takes two more orders. A refusal touches nothing. Its cost is a new bundle for a router whose disk is new.

What cannot be helped is in the upgrade steps:

- **A copy that rehearsed before the show's own last start** has an earlier generation, and rows that the other two lack. So does the show's own router if it missed that start and the other two have since lost those rows. Stores of
  earlier releases list no ancestors and number no rows. To drop the rows loses true cuts in the second case, and to wait stops every upgrade at which one router lags.
- **A store with only other productions, or on a router that holds none,** is byte for byte that of a router whose productions have left the show or moved, and whose log must be kept.
- **Pages** carry no origin. To hold them back with the rows would refuse every page while a start waits, and was not built. None is lost, since pages of one name [stand side by side](pages-keep-both.md).

## Two failures of the log's test

`Desk.AsRun` failed twice under sanitizers: a first cut never came, and a first search was an error. In 120 starts on real processes, with nodes stopped at random for up to 4 s, both came again.
All 118 takes that were acknowledged were logged once, with no other row. Two were answered `unknown`, and one of those was logged. One first search was a 503 that passed. No search was wrongly called whole at the end.

Both are what the manual promises while routers stand still, so the test was wrong. It now sends a take again until it has an answer, which must be `ack`, and searches again after a 503. The first failure's answer was not kept, so that it was `unknown` is an inference.

## Two leads from the long burst

**A desk said `live` for 1.4 s after it was cut off,** where the manual says a second. A router that had lost its peers went on answering until its last tick was 200 ms behind the air.
It now dates its answer back by as long as its next tick is overdue. To answer only after a new tick would be simpler, but at one frame a second no view would stay live.
Test: `Views.LapseASecond*`. That second cannot be nothing: a desk learns of a break only by silence.

**Each event repeated an output's bookings twice.** Clients rely on both lists, so `?brief=1` asks for events without them, and the console does. It was not measured with 600 sockets.
Test: "brief events" in `api.test.js`. A booking that is added or airs still sends the output's whole list, once.
