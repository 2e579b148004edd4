# Twin receivers' legs differed after a move

**Found by** the test under load.

**How it showed.** One twin heard of a forced move before the other. It played the new hub's pictures, and the other sent repeats under the same sequence numbers, for 151 frames.

**Cause.** A twin repeats on both replicas' word that they sent no picture. That proves nothing once the other twin takes pictures from other replicas. An ordinary move has the same gap, for as long as the twins' versions differ.

**Fix.** A twin's note names its replicas. While the two differ, the replicas' word does not count, and only notes let a repeat go. The era in the note would not have covered ordinary moves. The legs can still differ if the twins also lose each other's notes at that time.

**Test.** `Twins.OneThatLagsInAMoveTakesNoWordFromReplicasThatTheOtherHasLeft`.

**Cost.** Eight bytes in each note. The twin that lags sends nothing until it has the move.
