# A stated capacity was tried again every 2.6 s

**Found by** the test of the media plane. The cameras on air fitted a stated line only when Lean. The gateway restored spare protection after each calm, and lost 4 to 9 frames each time.

**Cause.** Only a limit that had been found could keep a gateway Lean.

**Fix.** While it is Lean, the gateway deals each camera's rows with spare protection and without, and multiplies its measured load by that ratio (`venue/parity_room`). It stays Lean while that would overfill more stated lines than spare protection covers.
Such a trouble never ends, so copies that have gone bare get their usual parity back if the limit has room for it.

**Not built:** the found limit's rule, which takes spare protection for 2.6 times the load. That would keep a gateway Lean on a line with room, and a stated rate never grows to end it.

**Test.** `StatedLines.OneThatFitsOnlyWithoutSpareProtectionIsNotTriedAgain`, which before left Lean at 2.8 s. On real processes the script failed twice while the host stole much of the machine, and then passed ([line-queues](line-queues.md) has the reason).

**Cost.** Idle cameras stay shed for as long as that lasts, where they came back for moments.
