# A large show file could not be posted in chunks

**Found by** the comparison of the code with its libraries' sources.

**How it showed.** A file of over 256 KiB got 413 if a proxy sent it on in chunks.

**Cause.** The server asked for a larger limit only if `Content-Length` was large, and a chunked body has none.

**Fix.** A chunked body has its target's limit, and the time for a body of that size. As before, only a token that may post a version gets more than the usual.

**Test.** `HttpServer.ABodyInChunksHasTheLimitOfItsTarget`, which failed without the fix.

**Cost.** None.
