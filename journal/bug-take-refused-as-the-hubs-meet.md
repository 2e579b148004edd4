# A take that had aired was refused as the hubs met

**Found by** the test of hubs.

**How it showed.** The replaced hub obeyed a take and withheld its answer. The line was mended, the desk asked the new routers, and gave out their `refused`.

**Cause.** A refusal speaks only for one era, and the desk had sent the command to two.

**Fix.** The desk notes the era in which it first had a command, and keeps that for 70 s if the answer was `unknown`. A refusal from a later era becomes `unknown`. It does not go by a withheld answer, since that can be lost. A retry through another desk can still be refused.

**Test.** `OldDisks.ACommandThatAReplacedHubObeyedIsNotRefusedAsTheHubsMeet`.

**Cost.** Commands that are under way during an order get `unknown` in place of `refused`.
