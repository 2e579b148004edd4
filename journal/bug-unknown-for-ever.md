# After an outage of over 8 s, a busy client got `unknown` for ever

**Found by** the test of the fixes to [the order of commands](order-of-commands.md), which had caused it. A program that sent five commands a second
for one output got `unknown` for 115 of 115, on a system that was healthy again.

**Cause.** A try expires at routers 250 ms before its desk stops naming it, and routers heard of that up to 500 ms later still. By then the next had
expired too, and held up the one after it.

**Fix.** A router offers a try only in a tick that leaves before its expiry, and in later ticks lets its followers go ahead. Ticks are decided in order,
so this needs no margin. Any margin would bring the bug back for a client whose commands are closer together than that.

**Test.** `AfterAnOutage.*`, at 5 and 200 commands a second. **Cost.** A try expires one lead sooner.
