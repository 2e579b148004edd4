# A power cut was told as "nothing on air, 1 s"

**Found by** the test of the console. Every node was killed, and started 20 s later. The incident was a notice of a crash, dated at the restart. With one router
20 s late, only the time after the restart counted. An outage that stood before the cut ended with it.

**Cause.** An outage was known only from the nodes that missed the dead one. Nobody was left to miss anyone.

**Fix.** A router notes the time in its store once a second (`PulseFile`). After a crash it reports the gap as `node_was_down`, which joins what witnesses said
before and after. Its word counts only for the time that it shares with another router of its production, so one old disk invents no outage. The
estimate of lost frames runs until enough routers have joined again, not only until they answer. Other nodes that come back from a crash with them are of that incident.

Considered, and not built: a standing fact "I am running" at every node. It is good only to 5 s, and would never let the keepers' links and disks rest.

**Tests.** `APowerCut*`, `AnOutageDoesNotEndWithItsWitnesses` and `ARoutersOwnWordForItsOutageIsNotTakenAlone` in `tests/incident/incidents_test.cpp`, and
`tests/node/incidents.test.js`. Live, with four outputs at 50 frames a second, a cut of 20 s gave "about 4036 frames", and "about 8012" with a router 20 s late (one run each).

**Cost.** Each router writes 16 bytes in place once a second, with a sync, off the schedule's thread. Facts keep their format.
