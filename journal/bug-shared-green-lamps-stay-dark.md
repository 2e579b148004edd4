# Green lamps that two desks share stay dark while a production is down

**Known** as the cost of [an earlier mend](bug-two-desks-fight-over-a-lamp.md). A camera on a running production's preview stays dark for as long as another production of its venue is down.

**Cause.** Each desk fears that the other still hears that production, and has that camera on air.

**Tried.** In `d2292bc6` a desk in such doubt asked the other each second, and sent green once that had lost the production too. The test of the console then paused the other
desk for 1.5 s. Its one answer of "not live" was stale at once, and a camera that was on air showed green for up to 0.9 s, 13 times of 18. That is worse than a dark lamp, so it was taken out.
Waiting for more answers would only lengthen the pause that it takes. Any answer is old by the time that it is used.

**Test.** The case `green_lamp_dark_with_two_desks` is expected to fail.
