# Early copies for a receiver in another site

This work was [set aside](set-aside.md), and is not in the product. Its code is at commit 3e4e8d29.

## The problem

In `drills/far-receiver.toml` an output of 5 Mbit/s took 52 between the hubs. A far receiver holds no lease, so each frame left 30 ms before it was due, whatever the delay.
No receipt could be in time, and both replicas sent four copies' worth. All figures here are the simulator's.

## The options

| | Mbit/s | price |
| --- | --- | --- |
| before | 52 | |
| `slack_ms = 40` by default, from an earlier study | 27 | Every take lands 40 ms later. |
| and only data from the first replica, from the same | 7.9 | The same. It also needs a rule for a sick standby. |
| leases for far receivers, not built | | Every take waits a round trip for a promise. |
| **early copies** | **7.6** | 0.01 of a core at the routers, and as much at the receiver. A cut wastes about four thin frames. |

What must wait for the commit is the decision, and not the picture. So the picture goes ahead, and the decision follows as one packet.
The schedule knows nothing of it, and no cut is slower. Where a receipt is missing, each replica does at the commit just what it did before.

## Why a version, and not a salt

A lease names a copy by its sources. That is enough because the schedule puts new settings beyond every lease, and it does not do that for early copies.
Both replicas make a far frame whole anyway, so each can work out the copy's version, which covers its pictures, sources and settings. A copy that differs in anything is simply sent again.

## Checks

80 fresh seeds each of `single`, `far-hubs`, `leases`, `cascades`, `storm`, `gray`, `gray-storm`, `sick-machines`, `cold-takes`, `followers` and `dead-sources` were played before and after this and [cover](twins-cover.md). All passed.
One run that had had no repeat had one, which its events excuse: `gray-storm` 910070, which has no twins and no far receiver. Most of these drills' frames are too small for early copies.

So 78 drills were drawn for far receivers, with twins, sound, cuts and two faults each. Hubs sent each other 4.5 GB, where they had sent 15.1. `far-receiver` took 7.6 Mbit/s in 20 fresh seeds, and 9.4 in one live run, with no repeat.

## What we got wrong

Those drills first lost 12 frames in 9 runs, all to 80 ms of jitter on one path. With so few packets coming, the late ones passed for a queue at the receiver's port, and it had frames shed.
Hiding early copies from its load meter cured 8 of the 9. The cure that stayed is that a queue at the port holds up every path, so one prompt path disproves it. That cured all.

## Not done

- One path gets none, since one word and its repeat are too easily lost.
- A stop of the routers still costs a far receiver repeats, since it may play nothing that is not committed.
- An early copy is not made across a booking, which may yet be cancelled.
