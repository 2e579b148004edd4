# Every cue fired twice from twin gateways

**Found by** the media test. One twin had lost a free camera's pictures but not its data. After the camera's next slip, 16 of 16 cues aired
on two neighbouring frames.

**Cause.** Data is numbered by the last picture, however old, so that twin missed the slip.

**Fix.** A gateway with no recent picture numbers data by its twin's cadence for the pictures, which has the slip 3 s ahead. Merely
forgetting the old picture was not built: if that gateway led the data, it would number by its own arrivals while its twin went by the
pictures.

**Test.** `PictureClock.WithoutPicturesDataFollowsTheTwinsSlip`.

**Cost.** None.
