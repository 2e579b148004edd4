# A deep overload froze the first output for longer (partly mended)

**Found by** the test of shedding, on real processes, with twelve outputs of which only one to three fit.

**How it showed.** With a slow gateway, the first output lost 187 to 205 frames, against 126 to 144 before [the new judge](shedding-what-does-not-fit.md).

**Cause.** Each cut on air takes 15%, and the next now waited 300 ms for lost pictures to be counted, where it had waited 100.

**A wrong guess.** Cutting by the measured shortfall changed nothing: 205 and 205. A gateway drops frames that are past their time, so its queue stops growing.

**Fix.** While workers find no rest, the next cut does not wait for losses. The output then lost 159 and 145 frames, for 193 and 203, where the old judge lost 144 and 135.
With a milder overload it lost 122, for 129 and the old judge's 89. So some of the regression remains. The fix has no test of its own.

## Still open, in both builds
With both replicas three times overloaded, the limit was lifted every 2 s in 6 runs of 12, and the first output lost most of its frames. In 2 runs of 12, eleven outputs were still shed 4 s after the overload had ended.
By reading, the rule that a machine which is three times as quick has recovered mistakes its own cut for that. No fix was tried.
