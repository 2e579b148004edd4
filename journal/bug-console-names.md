# After a rename, the console cut another camera or output

**Found by** the trial of the console in a browser. With two names swapped by `id`, Space aired the other camera, or cut the other output.
After a plain rename the preview was lost, and a salvo counted an output that had no row.

**Cause.** The page kept names, and the API gave it nothing else.

**Fix.** `/v1/show` gives ids. Previews, the salvo, the chosen output, open dialogs, the sound that is listened to and commands that may be
sent again are kept by id, and become names as they are shown or sent. The page follows a new show before it takes another press. What
leaves the show is put away, and the amber bar says so. Rewriting every kept name at each reload was not built, since a closed page misses
reloads.

**Test.** The first five of `tests/node/console-choices.test.js`.

**Cost.** A tab that is reloaded across the upgrade has no output chosen. Commands still travel by name, so one that crosses a swap of names
on its way to the desk means the other thing, [unless it is dated](bug-names-swapped-under-a-command.md).
