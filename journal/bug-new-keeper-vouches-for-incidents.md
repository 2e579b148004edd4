# A keeper on a new disk vouched for the list of incidents

**Found by** reading the code for the [same mistake as in the as-run log](bug-a-partial-log-passes-for-whole.md).

**How it showed.** A desk that reached only a keeper with an empty disk said that its empty list was complete.

**Cause.** `FactSync::take` believed the end of any keeper's log.

**Fix.** A keeper is believed once it has had the end of another keeper's log.

**Test.** `Spreading.AKeeperOnANewDiskIsNotBelievedUntilAnotherHasFilledIt`.

**Cost.** While a keeper that has restarted runs alone, desks say that incidents may be missing.
