# A new gateway that had joined inherited no NMOS connections

**Found by** the test of the fixes for clients and connectors.

**How it showed.** After `framelock join`, the gateway that replaced a venue's node listened at the show file's addresses, with no alarm.

**Cause.** The date of the identity record stood for the last start, and `join` saves that record too.

**Fix.** `join` leaves an empty record of fellow gateways in a new home. That says that the node has never started, so the date is ignored.

**Test.** The case `joined_gateway_inherits_nothing`.

**Cost.** None.
