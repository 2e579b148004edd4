# A panel cut an output that another at its address had protected

**Found by** the test of the connectors, and [taken to have no fix](bug-panels-told-wrong.md).

**Cause.** A connect names no device, so the lock belongs to the address.

**Fix.** The desk knows which connections gave the protect, and refuses the connects and goes of any other from that address. A panel that loses power
leaves its connection open for up to a minute, and must not be shut out of its own output when it returns. So the protector counts only if it has been heard since
the other joined, which shows that they are two.

**Test.** `panel-truth.test.js`, "a protect keeps off another panel at its address".

**Cost.** A control system that protects on one connection and cuts on another must protect on both.

**Still open.** Panels that share a connection send the same bytes, and one that joins while the protector is silent or gone looks like its return. Another desk
does not know which connection protected. The case `panel_cuts_anothers_protected_output` now shows the silent protector.
