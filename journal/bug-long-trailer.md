# A long trailer ended any node

**Found by** the test of the control clients.

**How it showed.** A chunked request with a trailer field of over 64 KiB aborted a desk, gateway, receiver or router, with no token. The same field as a header got 431.

**Cause.** Two things. Beast holds headers to `header_limit`, but not trailers, and throws `std::length_error` at a field of 64 KiB. It throws inside its own read, outside our
coroutine, so the comment that "a connection that fails throws, which ends it alone" was true only of our own throws. And `ServiceThread` caught nothing.

**Fix.** The buffer of unparsed bytes holds 32 KiB. A trailer must lie whole in it, so no field can reach 64 KiB, and the answer is 431.
Every job of a `ServiceThread` or `SideThread` now fails alone, under `run_or_fail_alone`. The schedule's and the media's threads are not guarded: their state may be half changed, and they must stop.

**The same mistake elsewhere.** A guard around the thread alone would have left a repeating job dead, a listener deaf, a panel's stream dangling with no `on_close`, and `/v1/status` waiting for ever.
Each has the guard at its own level. A handler that throws answers 500. A look-up, a save or a question to a neighbour for which no thread can be started, and a still that finds no memory, no longer throw.
Those last four have no test.

**Tests.** `HttpServer.ALongTrailerIsRefusedAsALongHeaderIs`, `HttpServer.*Throw*` and `ServiceThread.AJobThatThrowsFailsAlone`. Each failed or aborted without the fix. The fuzzer `http_stream` sends whole connections.

**Cost.** A large body is read 32 KiB at a time, and not 64.
