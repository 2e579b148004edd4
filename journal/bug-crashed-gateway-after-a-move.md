# A crashed gateway stayed dark after the routers had moved

**Found by** the storage test. A gateway crashed, and the routers moved to other machines. It came back on its last good file, and waited for good for routers that were gone.

**Cause.** A node leaves its copy when the routers run the new file, but it could reach only the routers of the copy.

**Fix.** While it asks about a file, its links reach that file's routers too, at that file's addresses. A router that only the new file has can answer the question, and do nothing else.

**Wrong idea,** dropped on paper: restart the node now and then to ask from the new file. A gateway that was only cut off would then come back seconds late.

**Tests.** `EarlierRouters.AreLeftByAGateway*` and `EarlierRouters.AreFoundAtTheirNewAddresses*`.

**Cost.** A reload that drops a camera, and adds routers that are not running yet, waits its full 2 s for them.
