# A node, its version and its machine's file

## The problem

Each node ran the show file beside it. So every edit was a copy and a reload on every machine, and a node that started had to guess whether that file was
the one on air. [The last good file](last-good-file.md) made the guess from six kinds of note, a scout that asked the routers for 2 s, and a search of every
store that the machine had used. That was 800 lines, and each case that it mended had an exception.

## The rule

A node runs the newest version that it has saved or fetched, and nothing else. Its machine's file has two jobs left. It gives that machine's own settings.
And where the show's key is beside it, an edit is a wish to apply it, which goes through the catalogue like any other.

The options were weighed against the cases in the old tests, and only the last of each table was built.

### Which settings are a machine's own

| option | what is wrong with it |
| --- | --- |
| A second file, with only local keys | A new format, and every machine of an upgraded show would need one written by hand. |
| The local keys of the machine's copy always win | After the first `apply` every copy is stale. A new `listen` or `metrics` would be applied, reported as everywhere, and ignored. |
| **Those that differ from the version that the copy last matched** | It needs a note for each node. A stale copy then has no say, and an edited one has. |

So `framelock join` simply writes the version's text as the machine's copy. Nobody need keep it up to date, and the units and `framelock take` work as before.

Addresses are laid over a version in the same way, but only from a start until the next version comes. Otherwise a show whose addresses had all changed could
never meet to apply them. The design asked for further addresses to try. These replace the version's, so a node that starts on a wrong edit of a peer's address
lacks that link until it is mended, as it did before.

### Where a node keeps its version

| option | what is wrong with it |
| --- | --- |
| An SQLite store under `stores`, for every node | `stores` may be the line that is broken. A store takes 16 MiB at once, and a gateway on a read-only disk would not start. |
| Notes named for the file's path and the node's name, as before | A renamed file or node loses them. |
| **A home that is named for the show's id and the node's** | Both come from the bundle, which the file leads to. If the file is broken, the homes are searched for the one that was last started so. |

A router has its version in its store too, so that it is saved before any ledger that names it. Each brings the other up to date. A router with a new store thus
knows its show, and only a router can be on another show's store: any other node just has a new home.

The mark of an orderly stop is a file that exists while the node is stopped. The old one existed while it ran, and a full disk needed a second kind of note.

### Founding

The design had whoever holds the key write version 1 into each store under its folder. But routers that start together have locked their stores, and a test for
"under the folder" is true of `/etc/framelock/stores` on every machine. So there is one way, over the network: `apply --new` and a router beside the key both
ask the catalogue's three routers, which agree only if none has a version. The note beside the key holds the signed file, and is linked into place, so all who
try at once send the same bytes.

To reach anyone, a node with no version runs its own file as version 0. That has no pins, so in a show whose workers were pinned, its ports on later paths may be
wrong. `join` and `up` therefore hand a new node the version itself.

### An edit while the show is stopped

A router cannot tell that the whole show was stopped, but in one folder it can see every router's mark. The first to start would remove its own, and the second would
then judge the same edit as one on air, and refuse it. So a router keeps its mark until the edit is settled. All three then ask for the same signed file.

The show comes up on the old version first, and takes the edit a moment later. Writing the new version straight into the stores would avoid that, but would be a
second way to change a show, in which no production is asked about its bookings. But a script that waited until the show was live then worked on the old file, and lost its connection
as the desk restarted. So a router gives desks nothing until its edit is settled, or for 8 s, since nothing on air may need the catalogue.

A router that must restart for a version waits 1.5 s first. New workers or addresses move its ports, and a node on the old version could then never fetch the new.
One that is cut off for longer must `join` again. In that wait a desk that had restarted for a new rate read the routers' views at the wrong frames, and showed the first camera as on air.
So nodes tell their rate as they meet, and no command or view passes between two that differ.

### An edit in the stop for the upgrade

An old schedule is taken as it is, and no production is asked about version 1. So a production that was renamed in that stop, or a new `stores`, began afresh in silence.

| option | what is wrong with it |
| --- | --- |
| The founder compares its file with the last good copies in its folder. This was built first | On several machines the engineer's folder has none. And the copies stayed, so they could also block the founding of another show, years later. |
| An upgraded show's production waits for an order unless its routers hold it | By then the show is founded. Putting the old name back adds the production again, and nothing of it returns. |
| **Each router with no version judges: its own file before it opens its store, and the founder's when it is asked** | A router that is outside the catalogue judges only its own file. |

It must come before the store is opened, since formats 1 to 3 know a schedule only by a hash of its name, and the migration goes by the file. Where no copy is found, as from 1.0.0 or after a
hub's rename, the stores speak: an old one under the state folder that the file gives to nobody, or one that has nothing of a production. That cannot see a store elsewhere, or a removed output.

### A lost key

Routers checked a file against the key in the version in force, so only the old key could bring in a new one. `reset --keep`, which would have carried the schedules into another show, needs
every node stopped and a second way to inherit a schedule. Now a node goes by the key in its bundle. Whoever can put a bundle on a machine owns it already, so that trusts nobody new, and it also ends a stolen key.

### A second file with the same secrets

It has the same show id, and so the same homes. A rehearsal's file would have been applied to the real show as an edit. Naming homes for the store too would have brought back a home that a broken
`stores` line can lose. So a node refuses a file of another name while the first is still there and has stores, none of which the second uses. The next match's file, on the same stores, is still an edit.

### How `up` knows which nodes to run

It used to read its nodes' notes, and so did nothing on a hung disk. Now routers append each version to a file in memory, which `up` and new nodes read.
`up` judges no file, and only passes SIGHUP on. The file is never trimmed, so it grows by one version, with its stills, for each change.

### Telling a copy of a store

The seam first had one flag for the process. But a crash after the new marker was recorded, and before a member had dropped its ticket, would have left a copy that was
trusted. So the finding is saved with each schedule, in the transaction that records the new marker.

## What was seen

On one busy machine, with 7 nodes on loopback, `apply` of one more camera took 0.65 s from the command to "All 7 nodes have it", and a refusal took 0.44 s. Each is one run.
After a power cut with an edit on disk and a spare down, pictures were back in 1.9 s in one run, where [the scout](last-good-file.md#left-a-slow-start) had taken 4.3 to 4.5 s.

Two guesses were wrong. `framelock start` first looked once for the catalogue's `start_needs_order`, but that alarm comes 4 s after the production's, so the order was lost.
It now waits until the catalogue either votes or asks. And `check --from` was first left to `apply`, which would have broken scripts that go by its exit status, so it keeps its forecast.

## Upgrades of real shows

`tests/setup/upgrade_from.py` runs a show on a release's own program, kills every node, and upgrades it, in one folder and in six. It first tries a file that must be refused.
That found a loss which the stored fixtures could not: the routers refused the file, but the receiver ran it as version 0, and dropped the NMOS connection of an output that it lacked.
So version 0 now rewrites no connections and writes no SDP file. After that, one run from each of `2acd2c6`, `5b4627a`, `d6471da` and `d0140889` kept everything.
The first two have no pages or NMOS. A killed process leaves its unsynced writes to the kernel, so this is a crash of every node, and not of their disks.

## The scripts of earlier bugs

The scripts that found the bugs of earlier releases use only the manual's interfaces, so they were run again, once each, on a busy machine. These are outdated:

| script | why | its promise is now in |
| --- | --- | --- |
| `no_show_differs_for_an_offset_or_a_destination` | A node can no longer miss a reload. | `LiveApply.AddsAVenue*` |
| `output_removed_while_a_router_is_down_lives_on`, `production_added_again_wakes_its_old_schedule` | They remove a booked output by a reload, which is now refused by name. | `Eras.*`, `*Removal*` |
| `old_disk_beats_two_current_ones`, `one_old_disk_outvotes_two_good_ones`, `old_disk_puts_two_running_routers_out` | They empty every store, and expect a first start. With `apply --new` there, the first passes. The others wait for the old disk's vote, which now needs `reset`. | `LiveApply.BecomesAnother*`, `ChangeStorms` |
| `free_sound_dies_when_time_goes_back`, `receiver_grows_after_time_is_corrected`, `free_sound_after_a_clock_correction --routers` | The same, to put the time back. An order does that, and keeps the bookings. | `*Ahead*` |
| `known_5_aired_cut_is_not_in_the_log` | It starts on three copied stores, which needs an order. | the known bug of that name |
| `expired_token_works_after_going_back` | It upgrades without `framelock secrets`, and goes back without the old bundles. | the changelog's steps |
| `pages_lost_as_routers_move` | It compares a whole answer, which has gained `ids` and `version`. | its twin `pages_lost_as_routers_move_in_turn` passes |

`old_schedule_returns_with_its_rate` and `known_27_full_disk_keeps_a_peer_out` cannot be set up on `d0140889` either.

One more showed that `POST /v1/starts` no longer started a show that had lost two disks, since only `framelock start` ordered the catalogue. A desk now passes each order to the
catalogue's routers too, and one that has the show's key beside it signs it.

## What it gives up

- A script that empties every store no longer gets a first start. It must found another show.
- A show's first start needs a router in each of up to three hubs, where one hub was enough. Two could not tell that the third already holds the show.
- A receiver writes no SDP file until it has a version, since only that settles the numbers in the files' names.
