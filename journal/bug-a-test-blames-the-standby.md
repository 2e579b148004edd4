# A test blamed the standby for a loss of its own making

**Found by** `Nodes.AReceiverAsksAgainForWhatBothReplicasLost`, when other fixes moved the simulator's draws. No frame was lost.

**Cause.** The test loses both replicas' copies of every tenth frame, and the judge is not told. Once a second a receiver tries its standby with a frame
that it picks at random. When that was a tenth frame, and the first replica had sent it again, the standby was not asked, and check 4 said that its copy never came.

**Fix.** The same losses are played as before, and only that one finding is let pass. A second run moves each loss that fell on a trial to the next frame, and is held to all checks.

**Cost.** The test takes twice as long.
