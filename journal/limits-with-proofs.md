# Faults that no design could mend

A known issue becomes a limit only with a proof: two runs that look alike to a node, and need different answers. The tests named below stay, and show each.

| limit | the two runs | what is done | test |
| --- | --- | --- | --- |
| A replaced hub acknowledges. | It is cut off with a venue, and replaced. Or the other hubs are dead. | No limit after all: [the order is now refused](bug-hub-forced-off-with-its-venue.md). | `OldDisks.AHubThatIsCutOffWithItsVenue*` |
| A take is lost with two disks. | Every disk that held it has gone back, or it never happened. A silent desk knows of it, or is dead. | Three routers start, and `schedule_forked` tells if anyone finds out. | `Starts.KnownBug*`, `MemberTest.KnownBugTwoDisks*` |
| A clone starts a second schedule. | No desk that it reaches hears the first. Or the first is dead. | The same. | |
| Two routers wait for an order after a reboot. | The dead router and a dead desk answered a take, and one disk has gone back. Or neither happened. | They wait. | `OldDisks.KnownBugTwoRouters*` |
| A cut airs and is not logged. | It airs while every disk hangs, or none does. After the power cut the disks are alike. Only making pictures wait for disks would help. | No `ack`, and the notice has `unsure_from`. | `aired_cut_is_not_in_the_log`, `AsRunLog.KnownBugACut*` |
| Sound airs at the wrong pitch. | The rate falls to 44.1 kHz, or a queue grows by 88 ms a second. The frame is due before the two part. | Silence, once that is known. | `FreeSound.KnownBug*`, `SoundRate.KnownBugAChange*` |
| A frame airs at a wrong instant. | A camera pauses or stamps early, or its way grows longer. The packets and their arrivals are alike. | It is taken for late. Repeats would drop every late picture too. | `Numberer.KnownBugAShortPause*`, `Numberer.KnownBugAStamp*` |
| A show keeps a wrong time. | Wrong hosts are put right, or right ones step. | It keeps its time, under an alarm. | `KnownBug.AShowThatBegan*` |
| A go cuts one production of two. | The last message between them is lost, or the other died before it decided. Neither can wait past the frame. | The panel is told what is known. | `go_cuts_one_production_of_two` |
| An `unknown` take shows. | Its answer was lost, or the command was. | A retry gets the answer. | |
| One number cuts in two productions. | It was used through a desk and a production that are out of reach, or was not. One desk could catch its own, but could promise nothing. | Numbers count within a production. | `one_number_cuts_in_two_productions` |
| A withdrawn token works. | It was withdrawn beyond a break, or was not. To stop every token there would stop the show. | The command says where it is not yet withdrawn. | `SpreadingToTwoProductions.KnownBug*` |
| A panel needs no token. | SW-P-08 has no secret, so a forger sends the panel's very bytes. | Off by default, and limited by `accept`. | |
| A hostile router splits the schedule. | It tells each peer that the other is dead, or that is true. Three routers cannot outvote one liar. | Routers are trusted. | |
| A held-up receiver skips a frame. | A stopped process sends nothing, as a dead one does. Any later repeat would be late. | It is dropped and counted. A twin covers it. | `Output.KnownBugSendsAPicture*` |
| A lamp blinks, or stays lit. | One twin gateway is cut off, or both are. A gateway that is killed with its guard sends nothing. | A cut-off gateway puts its lamps out. Lamps can time out. | `lamp_blinks_when_a_twin_is_cut_off`, `lamps_stay_lit_after_a_crash_in_a_container` |
| Twin receivers' legs differ. | A silent twin is dead, or holds another encoder's picture. | Each heeds any disproof. | `TwinContent.OfTwoVersions*` |

## Three proofs completed

**Three routers wait only 1.5 s for a silent desk.** In one run the power fails, and a desk never returns. Pictures are promised within 4 s, even if one router's disk is empty or far behind.
In the other, images are made of two routers' disks at that moment. The show goes on through that desk with the third router out, and then the images are put back and the desk is silent. The routers hold the same bytes, and hear the same packets.
So they must start within 4 s in both, and the wait can only be what that leaves. A setting to wait for every desk would trade that promise for this case, and was not added. A copy made with `cp` is told by its marker, and is not such a run.

**A claim that is undone loses no take to one disk.** [That entry](bug-power-cut-as-a-seat-changes-hands.md) was written before desks were witnesses. The take was answered with a stayer out, so it is in a desk's note.
With the other stayer absent, the start is one on two seats, so it waits for every desk, and then for the take. `HandoversWithADesk.*` shows both waits, and passed with no change to the code.
With that stayer empty instead, two disks are bad, and a desk that is heard still stops the start. A silent one is the case above.

**A rehearsal's store at an upgrade from 3.0.0.** Those stores name no show. One that has only other productions is byte for byte that of a router whose productions have moved, and whose log must be kept.
For the same production, the routers do wait, and the alarm says to empty the rehearsal's store. An order is then the supervisor's word that none was a rehearsal's, which nothing on the disks can contradict.
A list of each store's dates would help that person, but could change no verdict, and was not built.

## Proofs that did not hold

These were proposed as limits, and stay in the [known issues](../docs/known-issues.md), since a design could mend them.

| fault | why it is no limit |
| --- | --- |
| A new SSRC airs at the wrong pitch. | It could be silent until its rate is measured. That would cost every healthy restart 0.5 s of sound, which is a choice. |
| A go cuts one production, and the other is locked. | A lock can be seen first. |
| NMOS needs no token. | It has TLS and IS-10, which are not built. |
| One router's bundle gives every key. | Routers could have keys of their own. That stops a thief from being two routers, though not from lying as one. |
| A receiver that was held up sends faster than its SDP file allows. | It could drop that frame. |
| A restart after a lost hub needs an order. | The runs differ if the machine has not rebooted. [That is now mended](starts-in-doubt.md). |
