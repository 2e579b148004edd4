# A retry of a take that had aired got 400 from a restarted desk

**Found by** the record of clients under faults. A reload had removed the camera, and 400 says that nothing changed.

**Cause.** A desk reads a retry by its earlier show files, and a restart loses them.

**Fix.** A numbered command that the desk cannot read, and that was pressed before it started, is `unknown`.

The test of the console then found two more ways. After a swap of names the desk could read the retry, as another command, and routers refused its number as used.
And a narrow token got 403 for a venue that had left. Both are now `unknown`.

**Tests.** `RetryAfterARestart.*`, and "a desk that has started since its press" in `tests/node/api.test.js`. **Cost.** A real mistake in such a command is not named.

**A bug of this mend,** found by the independent check, in one run of three. The desk turned every refusal for a used number into `unknown`, even one that another desk had already given for that very command.
The desk now only marks the command as one that it may have misread. Routers give such a command any answer that they have for it, and otherwise `unknown`, which they do not keep. `Names.ADeskThatHasStarted*` shows both.
