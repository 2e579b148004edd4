# A host name's new address dropped an NMOS connection

**Found by** the test of clients and connectors.

**How it showed.** With no new file, a stream left its confirmed address for the name's new one.

**Cause.** An entry tells an edited leg by its address in the show, in which names have already been looked up.

**Fix.** An entry also has the names that stood for that address. A leg with one of those names and the same port has not been edited. What the connection left at the name's address follows the name, as it did when the connection was dropped.

**Tests.** The case `moved_host_name_drops_an_nmos_connection`, and `NmosHostNames.*`.

**Cost.** One more optional key in the record. Names are found by their addresses. So if a file changes a written IP address just as a name of the show makes the same move, the connection stays.
