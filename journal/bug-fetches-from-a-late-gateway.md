# Routers kept fetching frames that a late gateway had not sent

**Found by** `SharedCores.ThreadsThatEachHaveTimeToSpareAreTooMuchForOneCore`, which had a repeat on 2 seeds of 100.

**How it showed.** All nodes share one core. With its idle cameras shed, the gateway's lag still climbed from 5 ms to over 100 in two seconds, until frames were late.

**Cause.** Routers look for a frame at its usual time. When the gateway was behind, they asked each other again and again for what nobody had, which took more of its core.

**Fix.** While a flow's packets are coming from the venue after their time, a router waits for the rest. It fetches once a later frame has begun, they stop coming,
or time runs short. That test then passed on all 88 seeds that were tried.

**Cost.** A frame from a late gateway may be put together up to two periods later, within its slack.

**Wrong guesses.** That the new tries of shed outputs were to blame: none was made. And that one more idle camera had to go: the lag went on climbing after it had.

**Left.** A router that only holds shares of a production's cameras has no say in shedding them.
