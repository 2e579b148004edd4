# Store format 4

A store is a snapshot and the commands after it, in a codec with no field tags. So the structs and the state machine's rules are both part of the format.
At d6471da, one new field would have made every released store look empty, and one changed rule could have undone an acknowledged take.

**Decision.** `src/schedule/format3/` is a frozen copy of that commit's structs and rules, cut from its source by a script. A router replays an old store with it
once, at its start, and writes one snapshot in one transaction. Format 2 is read by the same code. Format 1 already had a copy of its own.

| option | why not |
| --- | --- |
| A flag in each batch that selects the old rules | Every changed rule would stay in the live machine for good. |
| Write a snapshot at each orderly stop, and refuse ticks | A power cut before the upgrade would leave a store that cannot be opened. |

Neither was built.

**Damage is not emptiness.** A record that made no sense was taken for a new disk, so three of them began a new show. It now counts as a lost disk: see
[bug-two-bad-disks.md](bug-two-bad-disks.md). In an old format it sets the whole file aside, which keeps the bytes.

**Keys.** A schedule was kept under its production's name and rate, and is now under the name alone. The migration takes the one
that ran last. Others stay in the file, where no router looks. A production that the show file lacks at the upgrade counts as removed, and its schedule is found when it is added.

**Test.** `Formats/SoundShow` opens a store that the unchanged d6471da wrote, and compares it with all that its desk had said.

**Cost.** About 800 frozen lines. An older build refuses the store, and the wire is version 4, so every node stops for the upgrade.
