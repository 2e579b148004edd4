# A gateway that restarted in a two-leg camera's pause aired a stray

**Found by** the test of the edges. The encoder had a connected socket for each leg, and a stray on its machine was being ignored. The gateway restarted in a pause, and the stray held the camera for good.

**Cause.** The saved holder had addresses and no legs, so each port was asked about from both legs. A socket that is connected to one leg is closed to the other.

**Fix.** Each port is saved with its leg, and one function asks whether the holder has gone, on air and after a start. A port that an earlier release saved has no leg, and must be closed to both.

**Wrong guess.** That "closed to both" would do for all, with no change of the file. On separate networks the other leg gets no answer at all, so an encoder that had restarted would have stayed off air.

**Cost.** The file of holders has a leg and a life on each line. 6.0.0 cannot read those, so after going back the first sender holds each camera.

**Tests.** `HoldersRecord.APortIsAskedAboutOnlyOnItsOwnLeg` and `HoldersRecord.OfRelease600IsRead`.
