# A link to the show's folder was pointed elsewhere, and the schedule went in silence

**Found by** the operator test. The nodes ran on `current/show.toml`. On air, the link `current` was pointed at the next day's folder, and the reload was taken.
After a power cut the show started on its initial cameras, with no order and an empty log.

**Cause.** The notes of stores are beside the show file, so they went with the link. The new folder looked like a new machine.

**Fix.** They are also kept beside the link, in `.current.last-good`. The start then waits for an order, as it does for [a linked file](bug-linked-show-file-loses-its-stores.md).
With the link pointed back, the order starts from all that was acknowledged.

**Wrong idea,** dropped on paper: compare the stores' real paths, and refuse the reload. The routers would still acknowledge takes, and the next start would still find no notes.

**Test.** `LinkedFolder.*`.

**Cost.** One hidden folder beside such a link. There is none under systemd, whose notes do not move.

**Left.** The reload is still taken, so files that a router opens after it, such as pages or a new day of the as-run log, go to the new folder. Nothing is noticed if the link's own folder cannot be written,
or if the link moves in the moment between a router's first start on a store and its first save.
A node that is started inside the folder is given only the real path, and sees nothing that ties it to the other. Only notes for the whole machine could, and a node has no such place without systemd.
`LinkedFolder.KnownBugIsSeen*` is expected to fail, and the case `files_follow_a_repointed_link` shows the files.

## A bug of this mend: a link that is put back

**Found by** the operator test. Off air, `current` was pointed at a folder with empty stores. The start waited, no order was given, and the link was put back. That start waited too, in 2 runs of 2.
So it did, in 2 of 2, after the show had run on in a copy whose stores were then copied back. Neither waited in one run each from before the fix. The order lost nothing.

**Cause.** The start behind the other link notes the first stores as left, even if it only waits. A store that was left always needs an order, whatever it and the others hold.

**No mend was tried.** The fix stays, since its bug lost a schedule in silence. `LinkedFolder.KnownBugNeedsNoOrder*` shows it.
