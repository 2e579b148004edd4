# Twin gateways froze a camera whose frames were numbered early

**Found by** the clients' test. When a delay of 160 ms on the way to both twins ended, a free camera froze for 290 frames, and a free inserter lost about 300 cues.
An inserter that started behind a backlog lost as many. It is also why [a small jump](bug-small-jump-at-twin-gateways.md) froze a camera. d6471da has it too.

**Cause.** Until a slip, twins keep their old numbers, which may be 200 ms ahead. A router takes packets only up to 100 ms ahead.
So it showed only near a hub: from further away, the same frames were old enough when they came.

**Fix.** A gateway keeps a frame until 50 ms before its instant. No number changes.

**Test.** `TwinGateways.ASmallJumpAheadFreezesNoCameraThatIsNearItsHub`, which had 151 repeats at 160 ms. It replaces a live case that allowed 30, and allows 8.

**Cost.** Those pictures now air up to 200 ms late for the 3 s, as they already did from a distant venue.

**Wrong guess.** That the routers' limit kept pictures with wild timestamps off air, so that the wait would let more through. Routers ask for those again, and they aired before too.
