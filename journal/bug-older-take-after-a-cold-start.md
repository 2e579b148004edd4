# A sender's older take aired after a cold start

**Found by** the test of the core.

**How it showed.** Take 5 was lost with its desk, and take 6 aired. Two routers restarted. The client sent 5 again, with no `pressed_frame`, and its camera replaced the newer one.

**Cause.** The schedule forgot a sender's last take once every older press would be `unknown`. A cold start makes that so at once. But a retry with no date is dated as it arrives.

**Fix.** A last take is kept for as long as the answers of its time are, which a cold start does not shorten. The limit on answers still bounds the state.

**Test.** `MachineTest.SenderKeepsItsOrderThroughAColdStart*`.

**Cost.** Tidying reads the answers once more, twice a second.
