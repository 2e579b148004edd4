# Four ways in which a gateway lost what it had

The tests of the connectors found all four.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One timestamp 140 ms ahead cost 7 repeats. | The input, and then the worker, refused any frame below the highest number so far. | Both refuse only a number that is used. The input closes skipped numbers once a second frame bears the jump out. | `Stamps.OneThatIsAheadByLessThanTheLatencyCostsTwoFrames`, `FreeCameras.APictureThatComesAheadOfItsTurnShutsNoOtherOut` |
| A third of a sound was silent when packets of 7.5 ms swapped places. | The wait of 10 ms was counted in samples that had come, and one packet could use it up. | Each frame is waited for by the clock, from when the stream passes it. | `LockedSound.LongPacketsThatSwapPlacesCostNothing`, `LockedSound.TheRestOfABurstWaitsTenMillisecondsForALostPacket` |
| An interlaced camera that marked only second fields aired nothing. | An unmarked field was believed only straight after another. | That is remembered for each field. | `Interlace.ACameraThatMarksOnlyEachFramesEndAirsUnderAnAlarm` |
| Nor did one that ended each field with an empty packet. | Such a packet names no field, so it was taken for the first. | It belongs to the second field that it follows. | `Interlace.AFieldMayEndWithAnEmptyPacket` |

**Wrong guesses.** Mending the input alone left 6 or 7 repeats on the real program, because the worker had the same rule. One wait for the whole
sound made a second loss in a burst wait its turn.

**Cost.** After a real loss, the sound that is behind it in a burst is held for 10 ms. The frame with the wrong timestamp still airs at the
instant that it names.
