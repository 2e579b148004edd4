# Two ways in which another time upset a receiver's budget

**Found by** the links test.

| how it showed | cause | fix | test in `ReceiverTime` |
| --- | --- | --- | --- |
| Authentic packets, replayed 40 minutes later, cost up to two thirds of the frames. | A stamp has 32 bits of microseconds, so they seemed to come from the future. The meter took that for the usual delay, and every true packet for half an hour late. | Only packets of frames in the frame window are timed. | `ReplaysOfFortyMinutesAgoCostNoFrame` |
| After the show's time was put back, a receiver in another hub grew without end, and had no budget. | The meter waited for the end of a period on the old time. | A new lock starts the whole load control afresh. Two guards against steps in its parts have gone. | `AShortPortIsStillSeenAfterTheShowsTimeHasBeenPutBack` |

Neither fix has a cost that we could measure.
