# A router's death and return

## The problem
One hour of the [match test](match-test.md) had one repeat, 0.28 s after a killed router was started again. A simulated seed of `slices` had one at
the same moment. The guess was that a router answers probes, and so is given a share, before it has the time and can take media.

## The guess was true, and does not explain the match
A restarted router joins its schedules after 0.03 s, but its clock locks only after 0.3 s, live and simulated alike. Until then it dropped every
packet, while its neighbours counted it as a holder. Probes now say whether their sender has the time. A neighbour that lacks it is out of reach,
which venues, standbys and the merging of carried cameras already act on.

That cost no frame in any run that we could make, with the mend or without. The match's frames are of two packets, and each twin sends them whole on every path.

| before the mend | restarts | repeats |
| --- | --- | --- |
| simulated: three hubs, twins, 12 outputs at 1 Mbit/s, 400 or 2,400 takes a minute, half the disks empty | 1,008 | 0 |
| the same at `16c75a0`, the build that had failed | 360 | 0 |
| simulated: the show of the `slices` seed, at 40 Mbit/s with 2% loss | 135 | 0 |
| on separate machines, with a log of every frame that a replica lacked | 152 | 0 |

Kills, pauses, isolation and clock steps of routers, gateways and receivers were drawn 864 times in the same simulated show. None cost a frame.

## What the simulator lacked
Its LAN is perfect, and a real one is not. With up to 3 ms of jitter on each router and receiver, one run of 18 had **181 repeats**.

A receiver judges its port by how many bytes come while any packet waits. Small frames that each wait 2 ms look like a port with room for three copies.
That is harmless to a replica in the same hub. But a standby in another hub sends four times the bytes, as parity. When the first replica died, it was
allowed 0.3 frames a period, and shed the rest.

Two scenes were used. The first has eight outputs of 1 Mbit/s, 4 ms of jitter at the receiver, and three deaths of the first replica. The second has four outputs
of 30 Mbit/s on a port that really is short, and a stop of 60 ms. Its figures are the range of repeats over three kinds of stop and three seeds.

| a replica in another hub | jitter: runs of 30 that fail | a port of 1.1 copies | of 1.4 | of 2.1 |
| --- | --- | --- | --- | --- |
| is limited like any other | 24 | 2 to 12 | 0 to 1 | 0 to 3 |
| once needed, is not charged for its parity, and stays needed for 1 s after the first returns | 20 | 2 to 12 | 0 to 2 | 0 to 3 |
| is free whenever no queue stands ("Try leaving a far standby free while no queue stands") | not run | 9 to 66 | 0 to 12 | 0 to 4 |
| is limited only after an overload, and not charged for its parity once needed | 0 | 14 to 54 | 0 to 14 | 0 to 4 |
| **is limited only after an overload, or a budget under 1.2** | **0** | **2 to 12** | **0 to 14** | **0 to 4** |

The second row still loses the first frame after a death. Most likely the standby drops it as spare, before the word that it is needed has crossed between the hubs.
The last row makes a port of 1.4 copies worse. It was chosen because ports are to be sized for two, and a single death on such a port must cost nothing.

## What is left
- **The match's repeat has no proven cause.** A false limit could give one: a standby drops its copy as spare once the returning replica is heard, and that one still lacks frames
  for 0.3 s. But no run showed it. On separate machines, copies were dropped as spare on only three occasions in 8 minutes, and none was at a restart.
- With 6 ms of jitter the false budget falls under 1.2, and 11 runs of 30 still fail, where all did. The meter cannot tell jitter from a queue.
- No random family of drills has a LAN with jitter as its normal state.
