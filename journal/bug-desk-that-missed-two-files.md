# A desk that had missed two files booked the other camera

**Found by** the test of the fixes for clients and connectors. A desk's recall of its last files through a restart had widened it.

**How it showed.** A desk was down while one file swapped two names and another followed. It read a take from between them by its old file, and acknowledged it. Routers refuse such a take unless they have restarted since.

**Cause.** The desk took its old file to have held until the next one that it had was applied.

**Fix.** Where the version numbers leave room for a missed file, a command from before the desk's start gets `unknown`. So does any other that the two files read differently. An earlier try's answer is still given.

**Test.** The case `desk_that_missed_two_files_books_the_other_camera --rolling`.

**Cost.** A file that was first proposed takes two versions. So a desk that was away for it may answer `unknown` to a command that it could have read. A desk that was only cut off, through a swap and the swap back, still relies on the routers.
