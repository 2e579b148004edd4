# Once spares ran a refused file, one crash took a production dark

**Found by** the storage test. A file added a production on three spares and changed `fps`, so the reload was refused. The spares were started on it.
The first production's receiver then crashed, took that file, and had no pictures.

**Cause.** A node took any file on which any new production was on air, whatever its own routers said.

**Fix.** That now counts only for a node that has none of its productions in the file, and only once its routers no longer say that they are on air.
A node that waits on its last good file goes by the same rule, with 2 s of silence. Otherwise it would restart for ever.

**Tests.** `Spares.*`.

**Cost.** A crashed node stays on its last good file while the routers of all its lasting productions are off, even if a new production needs it. An orderly restart moves it.
A node does not ask its old routers if the file drops both them and their production.
