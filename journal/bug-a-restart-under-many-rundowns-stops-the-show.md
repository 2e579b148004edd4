# One router's restart under many rundowns took every output off the air

**Found by** the test of size.

**How it showed.** With 70 productions of 1,000 bookings, one router was restarted in good order. It had not rejoined after 40 s, and all 140 outputs were frozen.
A power cut stayed dark for 46 and 59 s. One production did the same after 2,600 previews of 64 outputs, each under a new sender.

**Cause.** The two routers that stayed encoded every ledger afresh in every round trip, on the thread that decides ticks, and so fell silent to each other.
In the second case the state had 10 MB, since each output kept its own record of each sender's last command.

**Fix.** [bulk.md](bulk.md) has the design. A long ledger is encoded once and fetched, such work waits its turn, and a start waits while a fetch gets on.
The outputs of a salvo now share one record of it. No command is refused for that, and the order that it keeps is the same.

That moved the sweep of the past to other outputs in other ticks, and a test of the checksum failed. It had passed by luck: a cut that was ended by a take of the very next tick never went into the running hash. It does now.

**Tests.** `LargeSchedules.*` charges time for each byte that is encoded or decoded. Its mutants are `ledgers-go-whole-in-reports`, which is the old code, `all-ledgers-are-encoded-in-one-turn`
and `a-start-does-not-wait-for-its-opening`. `LastCommands.*` and `BulkBudget.*`. One run in four of `schedule_sim storm` and `moves` fetches every ledger.

**Cost.** A ledger of over 8 KiB takes one more round trip, and one for each 128 KiB on a lossy line. With many large schedules, a new version or lead
reaches about two of them in each tick. The wire's and the store's formats change. What 6.0.0 stored is regrouped as it is read.
