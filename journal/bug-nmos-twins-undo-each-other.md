# Twin receivers undid each other's NMOS connections, or parted for good

**Found by** the connectors test, in [the fix that saved scheduled activations](bug-nmos-record.md). The last row was found by reading.

| it showed as | cause | fix |
| --- | --- | --- |
| A twin that came back took a scheduled activation off air | It refused it by its stale state, and a refusal outranked an activation | The verdict that was nearer to the scheduled time stands |
| A second cancel undid the other twin's later connection | A cancel gave the present time to a stale connection | It is ordered just after the request that it cancels |
| A twin that reloaded late, or rolled a file back, kept one leg or none | What was left of a connection kept the whole one's order | A loss lowers the order, so the whole one comes back. Equal orders go by their text |
| Of two streams that twins had given one address, the later might be switched off | The first in the file gave way | The earlier request gives way |

**Test.** `TwinsInTurn.*`, and `TwinsAtRandom.*`, which mix requests, deaths and reloads.

**Not built.** If an activation always outranked a refusal, a returning twin would make one that had been rightly refused. Asking the twin
before the first poll would not help after a pause, or when twins are down in turn.

**Since.** These fixes left [two bugs of their own](bug-nmos-booking-costs-a-connection.md), which are mended.

**Cost.** No new field. While twins' files differ over a connection, one judges it again four times a second.
