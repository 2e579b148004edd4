# Scheduled activations were not saved, and one bad byte lost every connection

**Found by** reading the manual against the promises, and shown by the test of the connectors. An activation that was answered 202 was lost at a restart,
or with the twin that took it. One damaged byte in `.nmos/` sent every stream back to the file's address. Twins' legs moved up to 250 ms apart.

**Cause.** Only active connections were in the record, which was read as one piece of JSON. A twin asked for it four times a second.

**Fix.** A scheduled activation is an entry too, saved before the answer. Each entry has a checksum, and a file that does not parse is read entry
by entry, by its indents. That works on the last release's files too. A twin that takes a change has the other ask at once.

Each request gets an `order`, later than the last of its stream. A scheduled activation is made one nanosecond after its request's order, and a
cancel gives its own order to what is active. So a twin that makes an activation late undoes no later connection, and one that missed the
cancel goes back. [These orders have since been mended](bug-nmos-twins-undo-each-other.md). Ordering by the time of activation, as before, would have let either of those win at both twins.

**Test.** `NmosSender.ADamagedByte*`, which damages each byte in turn, `NmosSender.*Schedule*`, `NmosTwinSchedule.*` and `NmosFixture.*`.
`TakesNothingFromADamagedRecord` asked for the old behaviour. `TakesNothingFromARecordOfAnotherVersion` and `ARecordThatIsCutShort*` have its other cases. No test times the legs, since that depends on the host.

**Cost.** Scheduling and cancelling wait for the disk, and are answered 500 if it fails. The damaged entry itself was [still lost](bug-nmos-damaged-entry.md).
A twin that missed a cancel moves its leg until it hears from the other.
