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
