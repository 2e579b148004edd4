# An old crash brought back an old show file after a rename

**Found by** the operator test. After a power cut the show came back on `new.toml`, and was cut to a camera that only this had. It was stopped in good order, and the file was renamed to `show.toml`.
The nodes then ran the file from before the power cut, which lacked the camera.

**Cause.** The marks of a crash are kept by the file's path, and a run under another path never cleared them.

**Fix.** A node that has come up removes its marks under other paths, if their last good file has the same `name`, the same routers' stores and the same addresses for it.
So a rehearsal leaves the show's marks alone, and so does a node beside one that still runs.

**Tests.** `LastGoodFile.ForgetsACrash*` and `LastGoodFile.RemembersACrash*`.

**Cost.** A start reads the ids in the folder of last good files.

**Left.** If the other file changed one of those three as well, the mark stays. The node then starts on its old copy under `show_refused`, until the routers run the file or it is stopped in good order.
