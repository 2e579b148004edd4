# After a power cut, `up` started the nodes of a refused file

**Found by** the test of the store fixes. The nodes came back on their last good file, but `up` went by the file on disk. A gateway that only the good file had was never started.

**Fix.** `up` asks for each crashed router's verdict, with the code that the router uses. If most would stay on the last good file, it starts that file's nodes, and judges reloads against it.
It follows the routers if they then cannot start on it.

**Test.** `LiveUp.StartsTheNodesOfTheLastGoodFileAfterAPowerCut`.

**Cost.** After a crash, `up` reads the show file twice more for each router.

## A missing bundle

**Found by** the storage test. A venue was added without `framelock secrets`, and the reload was refused. After a power cut `up` exited, and the show stayed dark.

**Cause.** Only `up` looks at every node's bundle. The routers would have taken the file, so it was not set aside.

**Fix.** After a crash, `up` starts the last good file if it cannot load the other, and gives the nodes its cause.

**Test.** `LiveUp.StartsOnTheLastGoodFileAfterAPowerCutIfTheFileLacksABundle`.
