# A production that moved back woke its old schedule

**Found by** the test of the stores. One hub was off while the production ran in another. When the file moved it back, the first hub's old cameras and bookings aired, with no order.

**Cause.** Only a router with a blank disk asked the show's other routers about a move.

**Fix.** Every router asks until it has joined. The answer says when that schedule last started. If [two](bug-a-spares-disk-holds-up-a-start.md) say that it was after its own, the production counts as moved, and the start waits for an order.
The time of the last save would not do: routers save at different ticks, so one that had left alone could seem later than the two that stayed.

**Tests.** `EarlierRouters.TellThreeThatWereOff*`, and `EarlierRouters.HoldUpNoRestart*` for what must not change.

**Cost.** A router that restarts sends each other router of the show 20 small messages a second for each production, until that one answers or for 10 s.

## The race

On real processes that was right in only two runs of three, and then in none of four. The routers that had run the production last start on a file that has changed, so they first ask their
peers about it. They came up 0.65 s after the three whose file had not changed, and nothing waited for their answer.

Every router now answers, also with "never", and also if a crash holds it on a file that gives it the production. A cold start waits for all the answers, counting from when its three routers have met:
1.5 s for a router that it has no link to, and 6 s for one that has a link, and is still asking about its file. A plain wait of 4 s came first, and broke the promise of pictures within 4 s of a power cut.
Two that had long waited for the third used to have given up asking, and outvoted it. After this the case was right in four runs of four.

**Tests.** `EarlierRouters.AreWaitedFor*`, `EarlierRouters.ThatAreDead*`, `EarlierRouters.TellTwoThatHaveLongWaited*` and `EarlierRouters.AnswerThough*`.

**Cost.** While another router of the show is down, a cold start or a first start takes up to 1.5 s longer. A rejoin does not wait.

**Left.** Routers that stay off or cut off for longer say nothing. The three then have the same disks, file and silence as after a power cut with a dead spare, which must not keep a show dark.
`EarlierRouters.KnownBug*` is expected to fail.
