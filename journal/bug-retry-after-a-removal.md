# A retry got `unknown` once its camera had been removed

**Found by** the test under load. A take was acknowledged, a file removed its camera, and a retry 4 s after the press got `unknown`. All routers still had the answer.

**Cause.** The desk found that the command did not fit its show, and answered by itself.

**Fix.** It sends such a command on, marked as a misfit. The routers give the first answer if they have one. Otherwise they refuse it and remember that, so the refusal is as definite as any.

**Test.** `Acknowledged.ARetryGetsItsAnswerAfterItsCameraHasBeenRemoved`.

**Cost.** None. A production that is removed takes its answers with it, so a retry of one of its commands is still `unknown`.
