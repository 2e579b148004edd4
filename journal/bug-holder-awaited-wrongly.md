# A gateway waited for the wrong encoder

**Found by** the connectors test, in [the fix that notes holders](bug-stray-encoder-airs.md). The last row was its lead.

| it showed as | cause | fix | test |
| --- | --- | --- | --- |
| With two legs, a stray took the camera at a restart | The holder was noted by one leg's address, and the other leg came first | Both are noted | `TwoLegs.TheHolderIsKnown*` |
| A connection after a disconnection aired 1 s late | The note was of the flow alone, so every new input awaited the old holder | It holds only for the address and the connection that it was made at | `Senders.NobodyIsAwaited*` |
| An activation opened an input of cues to a stray for five cues | The lock counted five deliveries, however far apart | One that follows a pause closes it | `Lock.ANewConnectionIsClosed*` |

**Left.** A stray that sends after an activation and before the holder's next cue still wins. It cannot be told from the spare that the activation may be for.
A leg that was silent for the whole of the gateway's last run is not noted.

**Cost.** None measured.
