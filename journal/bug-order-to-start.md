# An order to start could be lost, and was dated before it was given

**Found by** reading `Desk::order_start`, which sent once, and by the storage test. After a wait of 20 s, the `restart` notice was 19.9 s before any picture, and bookings in between were logged as aired.

**Cause.** A router offers a first tick once for each roster, and an order kept that roster.

**Fix.** An order makes a new roster, and holds for as long as the same three processes run. The desk repeats it for 8 s, or until the production is live.

**Wrong guess.** The desk first stopped as soon as its view was live. A view stays live for a second after its routers stop, and the test of the manual's restore was quicker than that.

**Tests.** `Custody.AnOrderThatIsLostIsSentAgainAndTheShowBeginsThen`, and `tests/node/stores.test.js`.

**Cost.** One more sync and round trip after an order.
