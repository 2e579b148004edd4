# Every upgraded show had the same origin

**Found by** the test of the store fixes. A show and a rehearsal had each been upgraded. One router of the show came back on the rehearsal's disk,
and both others exited as replaced. At a cold start that disk beat two sound ones.

**Cause.** The migration gives every store one origin, since three routers migrate apart. Every later generation inherited it.

**Fix.** The first cold start on migrated stores draws an origin, as a first start does. If it is cut short, some disks have the new origin and some
the old. So beside a migrated disk, a drawn origin counts only once its generation has run.

**Wrong idea,** dropped on paper: derive the origin from the migrated generation. A disk that missed the last cold start would look foreign, and a
rehearsal of the upgrade on a copy of the stores would not.

**Tests.** `ColdStart.EachUpgradedShowDrawsItsOwnOrigin`, and `ColdStart.AnUpgradeNeedsNoOrderAfterStartsThatWereCutShort` for what must not change.

**Cost.** A backup from before the upgrade counts as another show's disk. Beside one disk that has run since, two such backups need an order, which starts from them.

**Left.** A foreign disk at the very first start after the upgrade, and a rehearsal that began on a copy of upgraded stores.

No rule can tell that rehearsal's disk. Let the show itself be restarted, and two of its disks then be put back to copies from before. The third has the bytes of the rehearsal's,
and alone holds the acknowledged takes. So a cold start waits for an order in both cases, and the order starts from the later disk. On air it is the same: that disk says just what it would if both
other routers had been replaced while they were paused, and they must then exit.

Show ids have since [replaced origins](seats.md#what-was-deleted), so this is left only at the upgrade, where it [waits for an order](wrong-answers.md#stores-at-the-upgrade).
