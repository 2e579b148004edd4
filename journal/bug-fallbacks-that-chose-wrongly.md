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

## One that recovered off air

**Found by** the test of the media fixes. If every fallback had been tried in vain, one that recovered still waited out its 10 s.

**Wrong guess.** That only a cut shows a recovery. A router already puts frames together off air, for a cold take.

**Fix.** While an output has nowhere to go, its replicas do that for each fallback that was tried in vain. One is used again once a frame of it is whole in time.

**Test.** `Fallback.GoesBackToOneThatWasTriedInVain*`. The unit test that was expected to fail asked for a second try with no sign of recovery, and now gives the sign.

**Cost.** A frozen output's replicas gather up to four more cameras.
