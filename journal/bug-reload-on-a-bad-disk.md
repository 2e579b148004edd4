# A reload on a full or hung disk

**Found by** the operator test. A reload on a full disk was undone by a power cut long after space was freed, and the camera on air went with it.
A start on a full disk forgot that a later power cut was a crash. A gateway whose disk hung never took a reload.

**Cause.** The last good file and its notes were saved once, by the thread that reloads. A failure was only logged.

**Fix.** `PatientSaver` saves them, and a receiver's destination numbers, on its own thread until that works, under `show_unsaved`. A reload waits for it for 1 s at most.
Each save begins with an empty file that is named by the text's digest, which fits on a full disk. A start takes that text, and `up` counts the node as running it.

`up` killed a node that took over 3 s to stop, which then counted as a crash. It now notes that stop itself.

**Tests.** `LastGoodFile.*FullDisk*`, `LiveUp.SavesAReloadOnce*` and `LiveUp.ReloadsOnAHungDisk*`.

**Cost.** A start or reload syncs one more file. On a hung disk a reload takes 1 s longer.

**Left.** A disk that takes no write at all until the power is cut cannot tell of the reload. The node then starts as after any edit that was not reloaded.
`up` learns from the same notes that the routers have taken a file which drops a source, so on a hung disk it starts and stops that file's nodes late.

**Left,** as the test of reloads showed: the mark holds only a digest. If the file has since been spoilt, the text that was running is nowhere on disk, and the start takes the old copy.
The case `unsaved_reload_is_lost_behind_a_bad_edit` shows it.
