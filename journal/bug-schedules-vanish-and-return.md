# A schedule vanished with no word, or an old one came back

**Found by** the storage test and both operator's tests. With no fault at all, a production came up on its initial cameras after another production was deleted, or after
new `routers`, a new `stores`, hub name, production name, rate or number of layers. A name or rate that was used again woke its old schedule, and logged cuts that never aired.

**Cause.** Three empty disks always meant a first start, and a stored schedule never ended.

**Fix.** Each disk keeps a *custody* for each production, until its router next joins and saves. One function, `open_generation`, turns the three disks into a ledger and a doubt.
A doubt waits for `framelock start`. Nothing is deleted, since the file may be a mistake.

| change | who knows | result |
| --- | --- | --- |
| other routers | each router notes the productions that it does not hold; a blank one also asks the rest | an order |
| other stores | each machine notes the stores that the show file has used there; a reload may move only one | an order |
| removed, and added again | the routers that ran the file without it | afresh, or an order if it has bookings to come |
| renamed, with bookings | the routers that saw one go and the other come | an order |
| other layers | the ledger | an order |
| another rate | the ledger, which is now one for all rates | carried over |

An order for a new rate was the other choice. Carrying over needed no new code, since the migration from 1.0.0 already retimed a schedule.

**Tests.** `Custody.*`, `EarlierRouters.*`, `Moves.*`, `ColdStart.*`, `Reload.GivesNewStoresToOneRouterAtATime`.

**Cost.** An order where there was none. A booking may move by a frame at each change of rate. Each router keeps a few bytes for each production of the show.

**Left.** Three new machines take a move for a first start if no old router
is running then: waiting for every router of a show would let one dead machine keep a new production dark.
