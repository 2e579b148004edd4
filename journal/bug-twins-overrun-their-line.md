# Twins sent twice their line's capacity

**Found by** reading, in the review of 6.0.0. Each twin gateway paced at the whole of the venue's stated line. They send at the same instant, so a policer met twice its rate.

**Fix.** A packet of a copy that twins share takes credit for two. The same word of the routers that halves a twin's rows so halves its rate, and a twin that is left alone has the whole line with its next frame.
Twins that keep to paths of their own count once.

**Not built:** halving the rate on the control thread. That follows a twin's death later than the rows do, and is wrong when twins share only some cameras.

**Test.** `StatedLines.TwinsKeepToOneTogether`. Before, the policer dropped 21,451 packets in 4 s, and 8 frames repeated.

**Left.** Twins that both run, and each take the other for dead, both send everything at the full rate.
