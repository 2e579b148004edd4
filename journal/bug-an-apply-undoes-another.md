# An apply undid another

**Problem.** Two engineers each added a camera to version 1, and applied 0.3 s apart. Both were told "Applied", and the first camera was gone ([find 3](agreed-show-check.md#finds)).
The catalogue's compare-and-swap was on the version that `apply` had just fetched. It has to be on the one that the person edited, and nothing knew which that was.

| option | why not, by argument: only the last was built |
| --- | --- |
| Ask before each apply | A new step for everybody, and the difference was already printed. |
| A note beside the key, or trust in the same user and path | Two engineers who share a folder and a login look like one. So does an old copy that is saved over the file. |
| A `version` key that the engineer raises | A new step, and a hand-written file has none. |
| A mark in the file, which must equal the version in force | It cannot say what would be undone, since no node keeps old files. It also refuses a file that has every edit but has lost its mark, as when an editor has not reloaded it. |
| Merge the two edits | What then aired would be a file that nobody had read. |
| **A mark in the file, and a record of which version last changed each setting** | Chosen. |

The mark is a comment, which `apply` and `show` write. It is no part of a version, so it changes no digest. A file with no mark is an edit of version 1.
A difference is refused if its subject was last changed after the file's version. Subjects are settings, comments, the order of tables, and stills' pictures.
The record is signed with the file, and the catalogue's own compare-and-swap covers the time between this check and the commit.

Two things cannot carry a mark, and go by the host and path that they came from:

- **A picture.** `framelock show` gives the newest text to a folder that may still have the old slate. Trusting the mark would have put that slate back.
- **A reloaded file.** Many nodes read it at once, perhaps from a read-only mount, so none writes it. A reload may overwrite what earlier reloads did, as in every release, but not an apply that its file has not seen.

**A hole in the first build.** A table with no name goes by its place. One engineer removed the second of two destinations, and another the first, from the same copy. That looked like a change of the first, which nobody had edited,
so the second came back. A list of such tables is now a subject too. Test: `LaterEdits.IncludeTheRemoval*`.

**Cost.** A script that writes the whole file afresh, and changes one setting twice, cannot be told from two engineers. It needs `--edited-from`, or to keep the last line. Two tests did that, and were changed.
An editor that saves over the mark has the same effect. `--force` would serve, but also takes cameras off the air, which is why there is a narrower flag.

Edits from before the founding are not recorded, nor is white space.
