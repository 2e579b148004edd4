# A panel cut another's protected output

**Found by** the test of the connectors. It was a known limit: two panels at one address, which the desk had never seen connected at once, or not since its restart.

**Cause.** The desk [guessed](panels-one-owner.md) that an address with one connection at a time had one panel.

**Fix.** It no longer guesses. Only a connection that gave the protect may cut, unless `swp08.one_panel` lists the address.

**Test.** "a protect keeps off a panel at its address" in `panel-truth.test.js`.

**Cost.** A lone panel that reconnects, or turns to another desk, is refused on its own protected outputs until it protects them again. Listing its address ends that.
