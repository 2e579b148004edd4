# A free camera drifted more than a period from its frames

**Found by** `storm` 7100080, as pictures at wrong instants. The twin's restart in that seed played no part that we could find.

**Cause.** A leading twin announced a slip once the camera was 0.7 periods out, and made it 3 s later. At 60 frames a second and 1000 ppm the notice takes 3 ms of
the 5 that are left. The second over which arrivals are judged takes another, and the camera's way and the gateway's clock the rest.

**Fix.** The lead measures the drift since the last slip, and announces sooner if the camera would be over 0.75 periods out when the notice ends. It has no cost: slips are as frequent as before.

**Test.** `TwinNumberer.ACameraThatDriftsFastIsNoFurtherFromItsFramesForTheNoticeOfItsSlips`.
