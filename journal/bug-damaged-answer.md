# A retry could get an answer that memory had damaged

**Found by** reading, when [the checksum became a sweep](long-burst.md). Bad memory under an old answer is found within 50 ticks, and a retry in that time was sent the damaged answer.

**Fix.** Each answer has a checksum of its own. A router sends none that fails it, and the desk hears from the other two.

**Test.** `Queue.ARetryIsNotGivenAnAnswerThatMemoryHasDamaged`.

**Cost.** Up to six bytes for each answer in a snapshot.
