# One answer from the NMOS registry ended the receiver

**Found by** the test of the control clients.

**How it showed.** The registry's answer had a trailer field of over 64 KiB. The receiver aborted, and its outputs stopped.

**Cause.** It is [the long trailer](bug-long-trailer.md) in the client. `fetch` and its callers each caught the one type that they expected, and `std::length_error` is not a runtime error.

**Fix.** The client's buffer has the same limit as the server's. The registry's and the twin's callers take any exception for a failed request, and so raise their alarms and ask again.

**Test.** `HttpServer.ALongTrailerInAnAnswerFailsLikeAnyBadAnswer`, which failed without the fix. The fuzzer `http_stream` also plays answers.

**Cost.** None.
