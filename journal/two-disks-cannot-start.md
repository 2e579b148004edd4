# Why two routers cannot start a show

After a power cut nothing airs until all three routers run, so one dead machine keeps a production dark. No rule can mend that and keep every acknowledged take.

Take two histories, in both of which C is dead after the power cut.

1. A and B hold every take.
2. B was cut off for a moment, and a take was acknowledged on A and C. A's disk has since been put back to just before that take. One disk may be rolled back.

A and B have the same bytes in both. So a rule that starts them in the first starts them in the second, and loses the take in silence. Waiting changes nothing, which rules out a timeout.
They may also have been cut off from a C that still runs.

| way round | what it breaks |
| --- | --- |
| Answer only when all three disks have the take | One dead router, or one slow disk, would stop all answers. |
| Trust that no disk is ever rolled back | The promise that one may be. |

So it stays a person's choice. Start any machine under C's name, with an empty store: that says that C's disk is the one that is lost.
`MemberTest.KnownBugOneDeadMachine*` is expected to fail.
