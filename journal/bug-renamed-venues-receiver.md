# A renamed venue's receiver could not come back

**Found by** the operator's second test. After a rename with `id`, the venue's return receiver exited at its next start, with its bundle "missing".

**Cause.** Only a gateway looked for its bundle under an earlier name.

**Fix.** Every node that has a key of its own finds its bundle by that key.

**Test.** `Secrets.ARenamedVenuesReceiverKeepsItsBundleToo`.

**Cost.** A receiver reads each bundle in its folder at a start and a reload.
