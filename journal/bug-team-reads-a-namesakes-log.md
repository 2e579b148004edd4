# A team read the log and the incidents of an earlier production of its name

**Found by** the test of teams. It was a known issue.

**Cause.** Both go by name.

**Fix.** A production that is added again has later eras than any before it. A desk leaves out the rows of earlier eras, and the facts that name an earlier addition, unless the token sees the whole show.
A version keeps the last addition of each ended name, so a team that has ended reads only its own too. A token for the next production reads nothing yet.

**Test.** `ProductionThatTakesAName.*`, `TwoFaults.AProductionIsToldNothing*`, and the mutant `a-team-reads-a-namesakes-log`.

**Cost.** Facts and versions have one more member. If 6.0.0 added a production again, its team no longer sees the incidents from before the upgrade.
