# Coarse timestamps stuttered at twin gateways

**Found by** the media test. Even pictures that were stamped by a 64 Hz clock repeated 100 frames of 400.

**Cause.** The cadence's grid jumped to the latest timestamp after three steps that were near to a period. Those timestamps scatter over 0.78 of a period,
so from the edge of that scatter the others rounded either way. A camera at 50 frames a second in a show at 60 dragged the grid along, and was up to 12 periods from its instants.

**Fix.** `StampSpread` puts the point at which the grid rounds in the middle of a gap among the last 64 timestamps. It changes gaps only for one that is half as wide again.

**Test.** `TwinStream.EvenPicturesWithCoarseTimestampsKeepStep`.

Breaks in the numbering of 26,000 pictures, over ten phases, with the harness of that test. In brackets are the pictures that went under two numbers.

| timestamps | twins before | twins now | a lone gateway |
| --- | --- | --- | --- |
| up to 0.6 periods early, at random | 1,197 (529) | 0 | 1,225 |
| up to 0.8 | 4,742 (1,159) | 0 | 4,512 |
| up to 1.0 | 8,490 (1,313) | 8,832 (194) | 7,458 |
| 64 Hz at 50 fps, drifting 500 ppm | 13,868 (1,710) | 11 | 8,186 |
| 64 Hz at 59.94 fps | 5,200 (13,294) | 0 (9) | 3,169 |
| 64 Hz at 60 fps, drifting 200 ppm | 5,228 (10,883) | 406 (38) | 3,038 |
| 50 fps in a show at 60 | 800 (23,377) | 0 | 0 |

**Cost.** A sort of 64 numbers for each picture.

**Wrong guess.** That one gateway has no such trouble. It depends on the camera's phase, and the first test met a good one.

**It brought a bug.** A new cadence kept the old timestamps, which pulled its grid aside. So 7 of 16 cameras slipped for no reason 3 s after an encoder's restart.
They are now forgotten: `TwinStream.AnEncodersRestartIsFollowedByNoSlip`.

**Left.** A lone gateway rounds each step. The same grid would mend that, but puts a camera at 30 frames a second in a show at 50 up to 1.07 periods from its instants, where it is now 0.73.
`Numberer.KnownBugEvenPicturesWithCoarseTimestampsKeepStep` shows it.

Data with such timestamps is only half mended. Of 380 cues, 47 to 49 air twice and 25 to 31 are lost, in three runs. Before, 6 or 8 aired twice and 102 or 104 were lost.
`PictureClock` rounds from the last picture's own timestamp and not from the grid, so a cue's number depends on whether its picture has come: `PictureClock.KnownBug*`.
Rounding from the grid was not tried. The twins' grids can differ by a little, which would matter to a cue between two frames.

Timestamps that swing by 12 ms either way every 1.3 s repeat about three times as often as before. With a slower swing of 9 ms or more, a picture can go under two numbers,
as it could before with a quick one of 7 ms.

**H.264 with B-frames** was suspected too. `TwinStream.PicturesThatComeOutOfTurnEachHaveANumberOfTheirOwn` passed before this mend, and after it.
