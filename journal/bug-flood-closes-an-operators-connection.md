# A flood of connections pushed out an operator's

**Found by** the test of the clients' record, and known before.

**How it showed.** A client with no token opened 2,100 connections. An operator's were closed, one while it waited for a take's answer.

**Cause.** A full table closed whichever connection had been quiet longest.

**Fix.** Connections whose last request had a good token are kept apart, and one of those is closed only if there is no stranger's.

**Tests.** `HttpServer.StrangersCannotPushOutAKnownClient` and `HttpServer.IdleKnownClientsCannotKeepAnotherOut`.

**Cost.** A request's token is hashed twice.
