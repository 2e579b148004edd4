# A move that was on disk at a power cut dropped cuts, bookings and locks

**Found by** the storage test. The next show file added three routers and moved a production to them. After a power cut, it came back
on its initial cameras, with no order. If the three were started early, a desk that crashed went over to them by itself.

**Cause.** [An earlier fix](bug-crashed-gateway-after-a-move.md) let a node that is held on its last good file follow routers that only the new file has.
The old routers did not answer their question about an earlier schedule, so they made a first start, and were then followed.

**Fix.** A router that is asking about a file answers that question for the file's routers too. And routers that a node's own file lacks count only
once its old routers have not answered on another file for 2 s. An old router follows them only [after its receivers](bug-returning-hub-never-follows.md).

**Tests.** `EarlierRouters.ThatRunAreNotLeftForStrangers*` and `EarlierRouters.ThatAreHeldOnTheOldFileTellStrangers*`.

**Cost.** A node that follows such routers waits 2 s first. If the new three are ordered to start, the nodes on the old file stay with the old routers until those
are stopped or started on the new file.

## Old routers that are still starting

**Found by** a trial of that fix on real processes. The new three were started early, and every other node then lost power. The show came back on the new routers, without its cut, booking and lock.

**Cause.** The old routers spend the same 2 s on their own question, and answer none meanwhile. So they counted as gone.

**Fix.** A link to one that is on another file counts as its answer. **Test.** `EarlierRouters.ThatAreStillStarting*`.

**Left.** Old routers that come up over 2 s after the receivers are still left, as dead ones must be.
