# A shorter manual

## The problem

Each fix had added a sentence to the manual. Three quarters of the README was an unranked list of known issues, whose tests were in a second list.
The changelog had 12,200 words, with upgrade steps scattered among the fixes. `performance.md` mixed the figures of at least five builds.
An operator whose routers would not start had to read three pages, one of them about consensus.

## Options

| option | verdict |
| --- | --- |
| Folders for guide, operating, reference and internals | Not done. Comments, examples and messages name pages by path. The README's index has those four groups instead. |
| Delete every edge case | Not done. Keys, formats, limits and alarms are what a reader looks up, and they are most of the words that remain. |
| **Keep what a reader acts on, and move the rest to the journal entry of its design** | Chosen. Those entries now end with a section such as "The rules at 4.0.0". Such a section is a record, and is not kept up to date. |
| Call rolled-back disks and a forced-out hub limits, since no mend is known | Not done. They lose data or air wrongly, so they head the known issues, and also stand beside their promise. |

One build's figures means that `performance.md` has lost the least delay, the comparison with RIST and the match test. They are in [earlier-figures](earlier-figures.md) until they are measured again.

## Following it as typed

The README, `getting-started.md`, `deploying.md`, three examples and the first drill were run on real processes. So were a start of two routers, an order after two lost disks, and a move off a dead hub.
The package's folders and user were imitated, so systemd itself was not run.

| found | what was done |
| --- | --- |
| `framelock show > show.toml` emptied the file and then failed, since the command reads that file to find the desk. | Mended on a machine that runs a node. The page redirects to another file, which works anywhere. |
| `framelock reload` as root waits 60 s and fails, if the node runs as another user. The node has reloaded, but may not signal root. | Mended. |
| A token that was added in the engineers' folder, as `deploying.md` implied, reached no desk. | The pages say to add it at a desk. |
| `deploying.md` founded the show from the engineer's machine, but a desk serves only its own machine by default. This one was found by reading. | It asks for a certificate or a tunnel first. |
| Pages said that channels are not shuffled, that a renamed production needs an order, and that a reboot waits for a peer's disk. | Corrected. |

## Small rules that left the manual

- A folder's secret in use is the latest that any of its bundles has. Among unrelated secrets, it is the one that most bundles have. Bundles of 2.0.0 or earlier never cause another to be replaced.
- After a gateway's restart, data never waits for its old sender, and nor does an input that has been moved or connected since.
- Receivers that are not twins send the same bytes while every frame has the same count of packets. A JPEG XS stream's sequence number then jumps once when black ends.
- A desk follows the productions of its own hub, and any other for a minute after someone asks about it. It sends about 110 expired commands at a time.
- The store's write-ahead log starts again after 7/8 MiB, after a restart, and after a save that failed.
- Eight channels of sound on all of Kestrel added 4.5% to what venues sent, and on a fifth of it 10 to 11% to the nodes' cores.
- In three simulated hours of a clock 80 ppm fast, with bursts of 30 ms, a free sound stayed within 0.3 ms of its instant.
