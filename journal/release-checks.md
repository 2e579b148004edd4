# The release, tried as a user and read a second time

## A fresh Debian 12

Each of these began from `debootstrap --variant=minbase`, with `make`, `git` and a compiler cache added.

| tried | result |
| --- | --- |
| `git clone` from a `file://` URL, `make`, `make package` | `packages.txt` was enough. g++ gave three false warnings, which are gone |
| `cmake --install`, and the package in a root with no compiler | each ran a show with sound and a breakaway, outside the checkout |
| the package's dependencies | It lacked `procps`. The units reload by `/bin/kill`, which a minimal system does not have |
| the changelog's steps, from 1.0.0 at `2997/50` and from `5b4627a` | The cuts on air, a preview, a lock, two bookings, the log, a token and a withdrawal were all kept. From 1.0.0, `check` could not pass before `secrets`, so those steps have changed places |

## Under a real systemd

The package ran in QEMU, on Debian's kernel. With plain emulation the nodes' real-time threads took the whole guest, and the desk never
answered. With `-icount shift=0,sleep=off` the guest's clock counts instructions, so it has a fast enough processor, however slowly it runs.

Six units went on air with real-time priorities, inside their sandboxes. A reload added a camera. A killed router was restarted, and one with
a wrong name was left stopped. Installing the package again restarted nothing, a restart of all kept the cut, and removing it stopped every node.
The SRT unit was not started.

## The second reading

| fault | why its tests had missed it |
| --- | --- |
| A production went on airing a cascade, or a venue, that a reload had taken from it, with no alarm | They removed a source from the whole show. Here another production still took it |
| A token that takes `world/feed` could read of `world/feed 2` | Their names had only letters and figures |
| An NMOS input could be moved onto its own gateway's port | The rule compared a node's `address`, and knew nothing of `bind` or wildcards |
| A scheduled activation waited as long as the twin's clock was ahead | Only immediate ones were tried with unlike clocks |
| A stream that had given way to the show file lost its alarm at a restart | They restarted before the stream was switched off, not after |

For the first, the routers could have cut away by themselves. That would be a cut that nobody made, so the reload is refused, as for a camera.

## The dashboard

No Grafana could be had from Debian or conda-forge, so it has still never been drawn. Prometheus 2.42 ran its 18 queries on a show
that was healthy, and then had a venue and a router stopped. Each gave the figures and labels that it should.

## Where CI's time goes

These are from a busy machine, so they are rough.

| part | cost |
| --- | --- |
| clang-tidy | 15 s for each of 640 files, or about 160 core-minutes |
| the optimised build, with tests | 43 core-minutes. The sanitizers and fuzzers build most of it three more times |
| tests that run side by side | 18 core-minutes, of which `whole_show` is half |
| `Desk.*`, which run alone | 150 s, in each of three builds |

The linter now runs beside the sanitizers' builds, and the longest tests start first. That fills idle cores, and removes no work.
Precompiled headers saved 20% over six files under ASan, from 43 s to 34.
That is about a minute of the whole, and they hide missing includes, so they were left out. `Desk.*` still run alone, since side by side their real-time threads
delayed each other.
