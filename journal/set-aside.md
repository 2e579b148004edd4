# Work that was set aside

After 6.0.0 came carriers, groups, teams, backups, upgrades on air and several changes for speed. The whole check never passed on them: each time one or two live drills
failed. They also moved most of `src/`, and their own author had left regressions open, such as 4.4 times the bytes in `busy-hosts`.
With over 200 bugs known in 6.0.0 itself, the bugs came first. So the work is kept whole at commit 3e4e8d29, which is an ancestor of main and gives it no files.

Its single commits were lost, so a part can be brought over only by reading `git diff -M cf23888f 3e4e8d29`.

| part that is no feature | what became of it |
| --- | --- |
| A team read the log of an earlier production of its name | Mended again, with the tokens' identities. |
| A retry got 400 at a desk that lacked the file | That mend left 2 s open, and needs the desk to know that it lags. Not brought over. |
| `apply` waited 10 s for a dead production | The wait itself has been replaced. |
| In a hub of over eight routers, two can share a `holder_bit`, and a push is withheld | It costs a fetch, and no frame. The mend rests on that work's holders. Not brought over. |
| Parity by FFT | Timed alone, and [brought over](parity-by-fft.md). |
| Even dealing, and workers that stay on their cores | Not brought over yet. Each was timed in single runs or not at all, and must first be timed alone. |
| Twin receivers' legs differed twice in an hour, during a move | Read from logs, and not reproduced there. |

Its entries are kept as they were written, and their figures are of that code.

| entry | |
| --- | --- |
| [carriers](carriers.md) | Voters send their cut lists to any routers, and a replica stays until its successor has pictures. |
| [dealing-frames-evenly](dealing-frames-evenly.md) | Teams of cameras that never meet at a gateway's worker. |
| [early-copies](early-copies.md) | From 52 Mbit/s to 7.6 for a far receiver, with no slower cut. |
| [groups](groups.md) | A venue of several gateways, and a venue's own paths and MTU. |
| [holders](holders.md) | Which routers of a hub hold a camera's frames, so that the rest cost nothing. A fixed three for each group lost. |
| [ladder](ladder.md) | Giving out short paths by rank, how their room is measured, and what it did not replace. |
| [parity-by-fft](parity-by-fft.md) | The same Reed-Solomon parity with a quarter of the products. |
| [placing-by-load](placing-by-load.md) | `check`'s cores against measured runs, dealing work by them, draining, and how load grows with machines. |
| [productions-as-objects](productions-as-objects.md) | Teams that sign their own changes, productions that are booked or rigging, and the log of a namesake. |
| [release-figures](release-figures.md) | Every run of 6.0.0's release candidate, with the host's waits. |
| [saturday-on-separate-machines](saturday-on-separate-machines.md) | The target's 138 nodes for an hour, on machines that stall. |
| [second-copies](second-copies.md) | Thin copies again, with a full one on silence, and their price in cores. |
| [tally-from-a-mixer](tally-from-a-mixer.md) | Why a mixer's tally enters at a desk, and is not saved. |
| [twins-cover](twins-cover.md) | A word over the LAN for each frame, a hurry for a third path, and why two spare rows. |
| [upgrade-on-air](upgrade-on-air.md) | Two protocols in one release, and the pretend release that proves it. |
| [whole-backup](whole-backup.md) | One backup of every router, taken on air, and a restore that only adds. |
| [workers-stay-on-their-cores](workers-stay-on-their-cores.md) | Why the cores were not idle, what real-time threads pay for being moved, and full-size runs. |
