# One slow path of two had every take refused

**Found by** the links test. One of two carriers between the hubs became 400 ms slower. The lead went to 1 s, and 30 of 30 takes were too late. Cutting that carrier cured it.

**Cause.** A link's delay is that of its second quickest path, so that the best may be lost. That was so however slow the second was, and the lead follows a delay that all hops share.

**Fix.** A path counts as lost when it is behind the best one by the show file's slowest delay and 30 ms more.

The first rule allowed only the 30 ms. That also dropped the second of two paths that had slowed alike, and usually differ by more.

**Test.** `Paths.OneThatIsFarTooSlowCountsAsLostInTheLinksDelay`.

**Cost.** If the last good path then fails too, ticks are late until the lead has followed.
