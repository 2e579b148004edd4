# A new twin gateway gave the camera to a stray

**Found by** the test of the edges. The first twin had long ignored a stray encoder. The second started with no memory while the camera had paused, took the stray, and then led with it for good: 0 of 153 pictures were the camera's.

**Cause.** Each gateway chose its sender alone, and twins said nothing of senders, least of all in a pause.

| option | verdict |
| --- | --- |
| The new twin expects its twin's holder, as after a restart | No. Twins may each have an encoder of their own, which would then be barred for good. |
| Take the twin's word once, and keep it | No. A word that is a moment out of date, as at an NMOS activation, would bar the right sender for good. |
| **A twin tells whom it holds and whom it ignores. One with no record asks at each frame** | Chosen. |

The first two were argued, and not built.

**Fix.** `SenderChoice` travels in the twin's report, also when the stream has ended. A gateway with no record of a holder takes nobody until it has news, takes its twin's holder at once, never takes one that its twin ignores,
and takes any other after 0.8 s without a pause. For 0.8 s more it still lets go on its twin's word. Of two new choices, the first gateway's stands.

**Wrong guesses.** The first form let a sender in at once if it had the SSRC that the twin was sending, and let a holder be chosen before any news had come. The seeded test failed at its 47th seed, with 94 of a stray's frames.
Both were taken out together, so which of them it was is not known. Encoders do share fixed SSRCs, so the report now has addresses.

**Cost.** A holder's addresses in each stream's report. A new twin with an encoder of its own covers 0.8 s later.

**Tests.** `TwinsSenders.*`. One puts deaths and restarts, with and without a disk, anywhere among pauses and strays, on 100 seeds.

**What is left.** A stray that only the new twin hears looks just like an encoder of its own. So does any sender if the twin died before it could speak. Data does not wait the 0.8 s, since a cue may be alone, so a stray inserter can air until the twin's word comes.
The holder is still kept in two ways, by `SenderLock` on air and by `Input::wait_for_expected` after a start. They now share the record and the question whether its port is closed.
