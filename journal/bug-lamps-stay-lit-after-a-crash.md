# A gateway's crash left its lamps lit

**Found by** the test of connectors.

**How it showed.** A camera stayed red after it had been cut away from.

**Cause.** A lamp that hears nothing keeps its colour, and a process that is killed says nothing.

**Fix.** A gateway with lamps and no twin starts a second process, and gives it the datagrams that put them out. That waits on a pipe, and sends them when it closes.

**Test.** The case `lamps_stay_lit_after_a_crash`.

**Cost.** One idle process. If the whole machine or container dies, nothing at the venue is left to send, so only a twin or a lamp's own time-out helps.
