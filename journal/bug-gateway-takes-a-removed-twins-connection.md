# A restarted gateway took a removed twin's NMOS connection

**Found by** the test of the fixes for clients and connectors. The fix that lets a new gateway inherit connections had caused it.

**How it showed.** Twins shared a store, and only one was connected by NMOS. That one was removed. At its next restart the other went off air, with no alarm.

**Cause.** A gateway took any departed node's file that was newer than its own last start, though the two had run side by side.

**Fix.** A gateway keeps a record of the gateways in every show that it has run, and inherits from none of them. One that has run only under an earlier release has no such record, and inherits nothing at that start.

**Test.** The case `restarted_gateway_takes_a_removed_twins_connection`.

**Not built.** The date of the saved version would serve for a twin, but `up` and `join` save a version before a start, and so a rollback would inherit nothing.

**Cost.** One small record. A twin that was down from before the other was added until after it was removed still inherits.
