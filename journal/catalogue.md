# One agreed file: the catalogue

## The problem

Cuts were agreed, but the show's file was not. Each node read its own copy at its own moment, so routers guessed: from each other's declarations
which outputs existed, from timed questions whether a camera could go, and from marks on their disks whether a production had moved or been removed.
Forty of the hundred known issues of `d0140889` came from that, and each fix had added a guess.

## Where to keep the file

| | etcd | the catalogue |
| --- | --- | --- |
| consensus | Raft, tested by many | one more instance of the schedule, which the show already stands on |
| to run | three more servers, with their own addresses, certificates and backups | nothing |
| reaching a venue | gRPC over TCP, on one path | the show's links, on every path, through NAT, with no new port |
| a still of some MB | over its default limit of 1.5 MiB a request, so it needs parts too | parts |
| hubs far apart | its heartbeat and election timeout need tuning | the lead is a constant 500 ms |
| old, empty and copied disks | its own rules and tools, beside ours | the rules of seats |
| in the seeded simulator | no: a stand-in would be tested | yes, the same code |

The figures for etcd are from its pages on limits and tuning. It was not built or measured. What decided it is that etcd would replace only the easy part, which is the
state machine in `catalogue/state` and its wiring. Spreading to nodes that may be cut off, asking productions, adopting on a frame and eras are needed either way, and they hold the risk. The last row then
means that the two could not have been tested together.

A file in the catalogue's own state was also ruled out. A batch must reach a peer within about 6 ms of its usual delay, and the state is checksummed at each change. So the state holds only a key for each file.

## What the design said, and what was built

| the design | built | why |
| --- | --- | --- |
| `Adopt` lists what is leaving, and the machine names each use | `Adopt`, then `Review`. A router names the uses, from the state and the two files | A router that has skipped a version cannot work out a difference, and a list of all that may stay is 100 kB at 20,000 cameras. One function of a state and a file now gives the verdict, the sweep after a forced file and the log of what was lost. It costs one more lead |
| The frame is 2 s ahead | The routers wait until each has the version, 3 s at most, and the frame is then the first cold one | With the wait after `Adopt`, one router alone could commit a version and die, and the other two could take no command. And a forced removal would have frozen its output for 2 s |
| Keep what a version drops until its frame | Not kept | Unless it is forced, nothing that is dropped is in use, followed sounds included. It would have meant merging two shows at every node |
| Receivers choose by frame too | They do for what is in a packet, and not for addresses ([settings-by-frame](settings-by-frame.md)) | So moving an address between sound levels is still refused on air |
| The applier gets the file on two disks, then commits its hash | Each router vouches in the schedule, and the second makes the version | The machine then holds the rule, and needs no trust in the applier |
| Any node fetches a version | It fetches parts, 128 KiB at a time | Whole, a 10 MB still would leave a router for 60 nodes at 150 Mbit/s each, beside the pictures, two or three times an apply |
| An order starts the catalogue from the newest version to be found | It also jumps to the next million | Routers that were cut off may have made version 8 already. With two eighths, nodes would never have converged |
| An era is fresh or not | A router drops a state whose era is older than its production's `added` | It can then tell while it is cut off, or if it missed both the removal and the return |
| A changed file at a start is applied like any other | An approval can say that it is off air | Otherwise the next match's file is refused, since the last match's camera is still on air in the stored state |
| A router saves a version before any ledger that names it | Two routers have it in use first | A third that lacks it must still commit. With two hung disks and a power cut, the production then needs any router that has the version |

The applier, and not the catalogue, works out which productions to ask, and signs that. A router would have to parse the file on the thread that votes.

## Wrong guesses

- **"A catalogue with no record of a production knows that it has never run."** After an order for the catalogue on three other routers, and with the production moved to them too,
  it began afresh with no order. A test of a hub that is ordered away showed it. The catalogue now counts as new only what was added since its memory began.
- **"A router can tell from its own two versions whether a command should wait."** The router that lacked the new version judged a take of a new camera first, and refused it
  for all three. A command now names its desk's version, which also stops a desk on an old version from breaking away the wrong sound level.
- **"All that is on air can object."** In random show 11 a file was refused over a camera that a forced file had just removed, and that was waiting for its cut.
- **"A link that is up tells of its peer's version."** A link that nobody keeps stays up for some seconds with no probe, and raised a false `show_differs` in shows 6 and 23.
- **"Only routers need a version before it is adopted."** Show 20, which had no fault, repeated a frame of an output just after a camera was added. The guess was a take of that camera
  before its gateway had the version, so adoption now waits for the gateways of new sources. The same frame was still lost, and one in show 16. A take that had waited for the version
  was promised a frame by when it arrived, before the gateway had begun to keep that camera's frames. Such a take now lands no sooner than the version's frame, and both shows pass.
- The checker's first wrong frame, in show 11, was the instrument's: a receiver records a camera by name, and had none for the one that had just been removed.

## What it costs

- A show whose two routers have lost their disks needs the show's key to get on air again, since a production's order needs the catalogue, and that needs its own order. Before, a token was enough.
  The other way is to let a production's routers draw an era by themselves, but then a hub that is ordered away and its successors could draw the same one.
- A level's new sound begins a cold cut's time after the version has reached the replicas, and not at once.
- The catalogue's three routers exchange 20 reports a second, on links that are probed twice a second. It has not been measured on real processes.
- Each version is saved whole, stills included, on the thread that saves schedules. Answers wait behind that. It has not been measured.
- A router keeps the stills of two files. If two files come within one delay, a new still can air that much early.

## Signing the listing

At first the signature covered the file's bytes, and parts were named by XXH3. So any node could make a router fetch 16 files of 256 MiB before one was checked, a part could be made to collide, and a fetched version was not checked at all.
Now parts are named by SHA-256, and the file's digest is that of its listing. The same change takes the hashing off the control thread. Three runs each, with a still of 16 MiB, on a busy machine:

| work | ms | where it is now done |
| --- | --- | --- |
| copying and hashing the file | 18 to 28 | by whoever applies it |
| putting it together and encoding it for the disk | 83 to 92 | on a side thread |
| hashing one piece of 128 KiB | 0.11 to 0.14 | control thread |
| checking the listing's signature | 0.14 to 0.23 | control thread |

The first two had been on the control threads of all three routers at once. Signing versions, and not only files, would stop a router from lying about numbers, but the catalogue makes those without the key.

## A large Adopt

With 500 outputs of 16 levels, each with an address, every `Adopt` listed every shape, by arithmetic about 190 kB. It now leaves out those that the state has, and goes in instalments of 8 kB.
The guess was that a whole one could never be committed. That was wrong inside a hub: in the simulator the apply that added those outputs took 302 ms whole and 701 ms by instalments, with no repeat either way.
The runs across three hubs, where a long batch is paced, did not finish in the time that they had. So the instalments rest on the limit for commands, 16 kB a tick, and not on a measured fault.
