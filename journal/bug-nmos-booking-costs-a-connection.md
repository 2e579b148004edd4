# A scheduled activation that was called off cost twin receivers a connection

**Found by** the tests of [the last mend](bug-nmos-twins-undo-each-other.md), which caused both.

| how it showed | cause | fix |
| --- | --- | --- |
| A booking that was made and cancelled at one twin undid a connection that only the other had. So did one that was refused at its time. | A cancel or refusal had to outrank the activation at a twin, so it gave its order to whatever was active, however stale. | The record lists what was called off, as spans of orders. A span voids that one booking, and the active connection keeps its own order. |
| One twin's pause of 0.8 s switched an output off. | The paused twin made a booking, not knowing that its address had been taken. That outranked the other's refusal, and then had to give way. | A booking that only one twin has made is judged again when they meet, by what both know. If it breaks a rule there, both call it off, and the stream goes back. |

**Test.** `TwinsInTurn.ABooking*` and `TwinsInTurn.NorDoesOneThatIsRefusedAtItsTime`. The script that paused a real twin now passes too.

**Not built.** Ranking verdicts by milliseconds would mend the pause, but a stale twin that happened to be prompter would take a sound booking off air.

**A third.** A booking that was undone went back to the twin's connection, since its own last one was not kept. That is older only if the twins heard each other one way.
Of 700 random runs each with deaths, with breaks both ways and with breaks one way, only the last lost a connection, twice. None of those, nor of 2,100 more with clashes and reloads,
left the twins apart. A receiver now keeps the connection that its last activation replaced, and goes back to that. Its twin has it one exchange later.
`TwinsInTurn.NorDoesOneThatOnlyTheOtherHeardOfAndMade` shows it.

**Still open.** That connection is kept in memory, and for one booking. A restart, or a second such booking, before the twins meet still loses it.
Saving it takes a new kind of entry in the record, which has not been built. `TwinsInTurn.KnownBug*` shows the restart.

**Cost.** One more kind of entry in the record, which earlier builds pass over. A stream keeps its last 256 spans until its next activation.
The stale twin's leg is at the wrong address until it hears the other, for up to 0.25 s.
