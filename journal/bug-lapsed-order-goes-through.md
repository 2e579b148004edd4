# An order that had lapsed went through later

**Found by** the test of the lease.

**How it showed.** A hub was cut off with its venue, and `apply --force` was rightly refused. The venue's line to the other hub came back 2 to 7 s later. The production moved by itself, and lost commands that had been acknowledged after the refusal.

**Cause.** Routers kept an order for 15 s after the desk's last repeat, and the command waited for only 2 s of that. The order could also end in the middle of its bid.

**Fix.** A bid begins only within 1 s of a repeat, and then has 8 s of its own. The command waits while one is under way.

**Test.** `OldDisks.AHubIsNotForcedOffByAnOrderThatHasLapsed`.

**Cost.** An order whose catalogue is not running within its 9 s must be given again.
