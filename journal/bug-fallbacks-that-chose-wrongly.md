# Four fallbacks that chose wrongly

The media test found the first two, and the core test the third. The last was known from [fallback-sound](fallback-sound.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An output froze for good, beside a fallback that had come back. | From a fallback it went only down the list, so that two dead cameras could not take turns. So did spares. | One function chooses for both, and goes on from the top. It passes over, for 10 s, one that gave nothing while its venue reported a signal. | `Fallback.GoesBackUpTheListToOneThatHasReturned` |
| A dead sound never went to its spare under a picture that an operator had taken back. | It waited for a picture's fallback that was overruled. | It does not wait for such a layer. | `FallbackWatch.TakesADeadSoundToItsSpareUnderAPictureThatIsOverruled` |
| After all routers had stood still for 4 s, an output went from a healthy camera to bars. | Venues had stopped sending to them, and the gap was held against the camera. | A router that has stood still for half a second does not count what was captured meanwhile, nor for as long again, up to 10 s or the first picture. | `FallbackWatch.GivesAVenueAsLongToSendAgainAsItStoodStillItself` |
| Two layers died together, and a take of the first ended the held sound of the second. | The schedule ties a hold to the first layer that its cut changes. | The later layer falls back in a cut of its own. | `FallbackWatch.LeavesALaterLayerWhoseSoundItWouldHoldToACutOfItsOwn` |

**Costs.** A camera that really dies while the routers stand still falls back later. A later layer with a held sound falls back one decision after the first.
Naming the layer in the command would avoid that, and would change the store.

## Two that those fixes left

The test of the media fixes found the first.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An output froze for 6.6 s beside a fallback whose link had recovered. | Any fallback that was left with a signal was passed over for 10 s. | Only one that gave nothing when it was tried is, and only until another has given a picture. | `FallbackWatch.TriesAHollowFallbackAgainOnceAnotherHasBeenOnAir` |
| Where two layers had lost one camera, a take of the first ended the held sound of the second. | A hold named its layer by the camera that it had lost. | Where that would name an earlier layer, it has the layer's number. What older releases stored reads as before. | `Fallbacks.HoldASoundForItsOwnLayerThoughBothHaveLostOneCamera` |

**Cost.** Two fallbacks that both seem well and send nothing may take one more turn.

**Left.** If every fallback has been tried in vain, one that recovers off air still waits out its 10 s. Only a cut shows that it has recovered,
so `FallbackWatch.KnownBug*` can pass only if dead cameras take turns, which `FallbackWatch.TriesAHollowFallbackAgain*` forbids in the same scene.
