# A venue that was cut off took other venues' outputs off air

**Found by** the test of the media plane.

**How it showed.** Two routers stopped for 20 ms in every 38, which alone cost no frame. Meanwhile one venue was cut off for 3 s. Three of four outputs on
another venue froze for 25 s.

**Cause.** A router sheds an output once its overload has cost 2 s of pictures. It counted every repeat, unless the venue had said that the camera had no signal,
and a silent venue says nothing. The next outputs then went for free, since the lag was still there. Shedding could not cure it.

**Fix.** A lost picture counts only if the output's cameras could have arrived: their venue has a path that is up and in time, and none that has just failed.
Each further output needs fresh losses, or a worker that finds no rest. Rare repeats no longer add up to the price over a long lag. A silent venue's cameras are no load.

**Tests.** `Routers.ThatLagALittleShedNoOutputForAVenuesTrouble` has a cut, a long delay and heavy loss. `Admitting.RareRepeats*` and `Admitting.ALagThatCostsNoPicture*` have the rest.

**Cost.** While a venue's paths flap, its outputs' repeats do not count even if load is their cause.

**Wrong guesses.** The first fix excused only repeats, and the test still failed. A repeat marker leaves at the last moment, so a router that stops misses many, and those
counted as late pictures. Asking a price for every further output then left a gateway behind for good. It lost no picture, but routers fetched five times as much.
