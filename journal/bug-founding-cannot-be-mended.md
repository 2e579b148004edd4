# A founding that had failed on a dead router could not be mended

**Found by** the test of the operator's tools.

**How it showed.** The file was edited to name another router. Every `apply --new` resumed the old file, and ended unknown.

**Cause.** The folder keeps its first file until a router refuses it, since one may have taken it, and two files must not both be version 1.

**Fix.** Routers take the file only once all three are ready. If a try ends before that, the desk names those that were not. After a first try, the folder then drops its file.

**Test.** `Founding.ThatNoRouterHasTaken*`.

**Cost.** None. If an earlier try was cut off with no answer, nobody can know that no router has the file, so it is still resumed. `--force --start-catalogue` outranks it.
