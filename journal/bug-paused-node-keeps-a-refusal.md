# A paused node keeps a false `show_refused`

**Found by** the operator test. Under `framelock up`, a gateway was paused over a reload with a typo and the corrected one. It took the corrected file, and 8 s later still raised the typo's alarm.
That showed in 3 runs of 3, and not in the one with no pause.

**Cause.** `up` tells of a refusal and of a reload by two signals. When both wait, `sigwait` gives the lower number first, which is the reload's. So the node hears of the older refusal last.

**No mend was tried.** The case `paused_node_keeps_a_false_refusal` shows it.
