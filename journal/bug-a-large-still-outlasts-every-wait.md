# A large still outlasted every wait, or could not be applied at all

**Found by** the test of size.

**How it showed.** With hubs 80 ms apart, a file added a still of 15 MiB. The production took the version while its far replica was still fetching, so the other replica's death
lost 733 and 986 frames. A file that also removed a still was refused, since the far production "did not say" whether it used it. Five such stills passed `check`, and the desk refused the body.

**Cause.** A fetch asked for 128 KiB a round trip, which took 21 s. A production waited 3 s for a replica, the catalogue 5 s for a production, and the desk 15 s for the catalogue,
each from a fixed moment. The desk took bodies of 64 MiB, where the manual allows 16 stills of 16 MiB.

**Fix.** A node's probes say that it is fetching a newer version and getting on. A production's routers pass that on to whoever asks about the version, and the catalogue to the desk.
Each wait counts from the last such word. A fetch keeps more pieces on their way while they come without delay. The desk takes any file that the catalogue does.

At first a node said so from the first moment. The extra probe moved every small version by a beat, and two simulated tests no longer met their races. It now says so only after half a second.

**Tests.** `LargeStills.*`, with the mutants `adopts-while-a-replica-fetches` and `a-production-that-fetches-is-silent`. `VersionsApi.TakesAFileWithAllTheStillsThatItMayList`.

**Cost.** A production takes a version only when its slowest replica has it, however long that takes, unless the fetch stalls. A fetch may take 50 Mbit/s of a line whose capacity is not stated.
`apply` still sends every still to the desk each time, and every node keeps several copies of them.
