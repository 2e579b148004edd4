# A rename dropped a machine's own folder and passphrase file

**Found by** the test of hand-offs and recordings, in plain use. A rename with `id` took an SRT camera off air, hung up a hand-off, and moved a recording to the engineers' path.
A source that was added to a table went there too.

**Cause.** A machine's own settings were keyed by the present name of the camera, hand-off or recorder, and a folder's value had the source's name in it.

**Fix.** A passphrase file is keyed by id. A folder is its table's, which is known by its first port or, if that has changed, by its sources' ids.
Notes that have names are converted at the first start, by that version's names, and saved.

**The first try** keyed a folder only by its source's id and its place among that source's recorders. The test of the fixes added a source of the second table to the first.
The places shifted, and both recorders wrote into one folder. A file that changes a table's port and all its sources at once makes another table, which follows the version.

**Tests.** `OwnPaths.*`. **Cost.** After going back to 6.0.0, a machine with no copy of the file follows the version's paths.
