# What a desk told its clients was late, stale or too much

**Found by** the tests of clients and of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With 1,000 bookings, a live output named the camera before for 5 to 8 frames, and tally was 230 ms late. | Each change sent every booking, and the next view waited 4 µs for each byte. | Bookings over 5 s ahead travel apart, when they change, with a pause of their own. | `InFlight.ARundown*` |
| A desk kept a view from a router whose memory had gone wrong, marked live. | Views were told apart by their last tick. | They are told apart by a digest. | None. |
| After a desk's pause, one event marked a 2 s old program as live. | Only the control thread cleared the flag, and the API's thread ran first. | The flag has an end, which each reader checks. | `Snapshots.*` |
| With 20 full rundowns, every new socket was closed. | The first event alone was over the limit on unread text. | A reader has a second to get below it. | `HttpServer.AClientThatReads*` |
| 256 sockets of one view-only token delayed takes by up to 2.4 s. | A picture was made for each list of cameras, read or not, in one pass on the thread that takes come in by. | None is made for a socket that is still sending, and a pass gives way after 1 ms. | None: it shows only in real time. |
| A take's errors told of other clients' outputs and cameras. | They were checked before the token. | A name outside the token's sight gets one 403, whether or not it exists. | `Requests.AMistakeTells*` |
| A long command that met the rate limit got an error with no `id`. | It was refused unread. | A scan that parses nothing else finds the `id`. | `IdIn.*` |
| `POST /v1/takes?timecode=...` cut at once. | The query was ignored. | It is an error. | `api.test.js` |

**Cost.** A socket that stops reading is held for a second longer. A scoped token that mistypes a production or venue gets 403 where it got 400.
