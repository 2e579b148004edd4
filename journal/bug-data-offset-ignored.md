# The `offset_ms` of a camera's data had no effect

**Found by** the clients' test. An encoder stamped 60 ms late and its inserter stamped the true instant, each with its `offset_ms`. All 15 cues aired 3 frames early.

**Cause.** Data within 200 ms of the pictures takes the number of the picture with the same timestamp, whatever the two offsets say.

**Fix.** It takes that of the picture whose timestamp differs by as much as the offsets do, if both have the same `timing`. Under `arrival` an offset
tells of the way in, and the timestamps still decide.

**Test.** `LiveGateways.DataAirsByItsOwnOffsetThoughItsPicturesHaveAnother`.

**Cost.** None.

**It brought a bug.** With offsets half a period apart, 19 or 20 of 43 cues fired twice at twin gateways. A half was rounded away from zero, so a cue's number depended on whether
its picture had come. It now always rounds up: `PictureClock.DataBetweenTwoPicturesHasOneNumberWhicheverCameLast`.
