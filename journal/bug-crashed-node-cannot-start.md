# A crashed node stayed down on its last good file

**Found by** the check of the store fixes. A crash holds a node on its copy if a reload would refuse the file. If the copy could not start, as when its address
had left the machine, the node exited at every start. The orderly stop that would free it could never happen.

**Fix.** If the copy fails before the node has started, the same process tries the file, unless the routers are on air on the copy.

**Wrong idea,** dropped on paper: count a failed start as an orderly stop. An interface that comes up late after a power cut would then let in a refused file.
As it is, nothing is noted unless the file does start.

**Test.** `LastGoodFile.GivesWayIfItCannotStart*`.

**Cost.** None.
