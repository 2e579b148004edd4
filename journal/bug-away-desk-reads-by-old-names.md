# A desk that was cut off read a take by the old names

**Found by** the check of the record.

**How it showed.** A file swapped two cameras' names while a desk was cut off. A take from after the swap was sent there just before its link returned. It aired the other camera. As the retry of a take that another desk had acknowledged, it was `refused`.

**Cause.** The desk doubts a reading only once it has the newer file. The command went out under the old version, and the routers looked at that only for sound levels.

**Fix.** Each router notes what each version renames (`OldNames`). It refuses a command of an older version if one of its names had passed to something else by its press. A command of an older version whose number is in use is `unknown`. Both are decided when the command is offered, since the router may have been cut off with the desk.

**Test.** The case `away_desk_misreads_swapped_names`, plain and with `--fresh` and `--undated`.

**Cost.** A take of a swapped name is refused if it is pressed between the apply and its own desk's reload. So is a panel's take of that source.

**Left.** A router keeps the renamings in memory. One that has started since the swap still obeys a fresh take from such a desk, which the case shows with `--fresh --restart`. To refuse every command of a version that the router never had would silence a desk that cannot take up a new file. The renamings could travel in the version instead. [They now do](names-travel-in-the-version.md).

**A wrong guess.** A first draft allowed clients a second to learn of the file, as a desk does. The find's take comes within that second.
