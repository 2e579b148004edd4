# After a power cut, `up` started the nodes of a refused file

**Found by** the test of the store fixes. The nodes came back on their last good file, but `up` went by the file on disk. A gateway that only the good file had was never started.

**Fix.** `up` asks for each crashed router's verdict, with the code that the router uses. If most would stay on the last good file, it starts that file's nodes, and judges reloads against it.
It follows the routers if they then cannot start on it.

**Test.** `LiveUp.StartsTheNodesOfTheLastGoodFileAfterAPowerCut`.

**Cost.** After a crash, `up` reads the show file twice more for each router.
