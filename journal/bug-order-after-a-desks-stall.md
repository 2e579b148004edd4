# After a desk's stall, a sender's older command landed on its newer one

**Found by** the test of clients.

**How it showed.** A desk was stopped for 0.5 s. One sender gave a take on a new connection, and 250 ms later another on a kept one. The older stayed on air. A lock undid its unlock likewise.

**Cause.** Turns and numbers are given in the order of reading, and a new connection must first be accepted.

**Fix.** When the API's thread finds its 50 ms beat over 100 ms late, it holds what it reads for one beat. It sorts each sender's commands by number, or else by date, and never those of one connection.
Refusing the older command was set aside, since the promise is to carry out both, and a take of the preview needs its preview first.

**Tests.** `StallQueue.*`, and "across connections" in `stale-takes.test.js`. **Cost.** Commands wait 50 ms more after a stall.

**Left.** Commands with neither a number nor a date stay in the order of reading, as do any after a shorter stall. Their arrivals cannot be compared: a request in two segments
[is dated from the start of the stall](dating-a-press.md), and that was the newer take here. `StallQueue.KnownBug*` shows it.

**A wrong guess.** The sort stopped at the first command of the sender that it could not compare. The test of the desk put an undated preview behind two dated takes, and the older take aired last.
It now passes over such a command. `StallQueue.SortsOneSenders*` has that case.

**Another.** A late beat that followed a late beat sent everything on, so that a thread that is always late would not hold commands for ever. The test of the core stopped a desk twice, 20 ms apart.
The second stall then had no gathering, and the older take stayed on air 8 times of 8. A late beat now sends on only what was held at the beat before, and whatever sorts ahead of that: 0 of 8.
`StallQueue.GathersAfterASecondStall*` shows it. A thread that is always late now holds a command for up to two beats.
