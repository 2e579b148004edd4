# A reload lost NMOS connections that it should have kept

**Found by** the test of the connectors. Removing a destination sent the next one back to the file's address, under the removed one's id, and
shifted the default SDP files. Giving a receiver a twin undid every connection. Giving a connected camera a second leg switched it off.

**Cause.** A destination was known by its place in the list. A leg was known by the file's words, so writing in the `from` that it already had
counted as an edit. A conflict switched off the whole stream, though only the new leg was at fault.

**Fix.** A saved entry now finds its stream by its level and its legs, and a `from` that is the leg's present source is no edit. A conflict
switches off one leg if that is enough. `DestinationNumbers` keeps each destination's number, which names its SDP file and its id.

Numbers need a file. No rule that reads only the show file will do: [A, B] may become [A] or [B], and a lone destination has number 1.
Connections do not depend on that file, since a twin that is added later has not seen the same edits.

**Test.** `NmosDestinations.AConnectionFollows*`, `Numbers.*`, `NmosTwins.AConnectionStays*`, `NmosInput.KeepsItsConnectedLeg*`.

**Cost.** One small file for each receiver, written when its destinations change. A default SDP name now depends on the edits that the receiver has
seen, so a twin on another machine may name it otherwise. A new leg with no source stays off beside one that has a source, under an alarm.
