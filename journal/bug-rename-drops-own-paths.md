# A rename dropped a machine's own folder and passphrase file

**Found by** the test of hand-offs and recordings, in plain use. A rename with `id` took an SRT camera off air, hung up a hand-off, and moved a recording to the engineers' path.
A source that was added to a table went there too.

**Cause.** A machine's own settings were keyed by the present name of the camera, hand-off or recorder, and a folder's value had the source's name in it.

**Fix.** They are keyed by id, and the value is the table's `folder`. A source that the machine's copy lacks takes the folder of its neighbour in the table.
Notes that have names are converted at the first start, by that version's names, and saved.

**Still open.** A table has no id, so the machine's folder is lost when none of the sources that its copy lists is left in the table. A table's first port could name it, but then a new `port` would lose the folder.

**Tests.** `OwnPaths.*`. **Cost.** After going back to 6.0.0, a machine with no copy of the file follows the version's paths.
