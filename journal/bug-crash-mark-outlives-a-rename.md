# An old crash brings back an old show file after a rename

**Found by** the operator test. After a power cut the show came back on `new.toml`, and was cut to a camera that only this had. It was stopped in good order, and the file was renamed to `show.toml`.
The nodes then ran the file from before the power cut, which lacked the camera. They stay on it under `show_refused`, until the routers run the file or they are stopped in good order.

**Cause.** The marks of a crash are kept by the file's path, and a run under another path never clears them.

**Tried, and taken out.** A node that had come up removed its marks under other paths, if their last good file had the same `name`, the same routers' stores and the same addresses for it.
A start reads only the marks of its own path, so one that went back to the first path after a second crash saw no crash at all.

The operator test showed that with one file and a link to it. The power was cut, the nodes were started by the link, an edit was refused, the power was cut again, and they were started by the file's own name.

| the edit on disk | with the mend | without it |
| --- | --- | --- |
| Drops the camera on air | The refused file was taken, and the acknowledged camera was gone, in 2 runs of 2 | The camera was on air, in 2 of 2 |
| Has a typo | `up` exited with 2, in 2 runs of 2 | The show was back on air, in 2 of 2 |

The bug raises an alarm, and an orderly restart ends it. The mend kept a show off the air after a power cut, which is worse. One that also reads the marks of other paths was not tried.

**Tests.** `LastGoodFile.KnownBugForgetsACrash*` is expected to fail. `LastGoodFile.RemembersACrash*` guard against such a mend.
