# A node crashed when it stopped amid a save

**Found by** the test of the fixes to removals.

**How it showed.** A desk or gateway died of SIGSEGV if its disk hung during `apply --restart`, or if it was dismissed as it saved a version.

**Cause.** The node's folder of records outlives each run of the node, and called back into a thread that had gone.

**Fix.** A run that ends takes its callbacks back. They are now called under the folder's lock, so none can be under way by then.

**Test.** `node_crashes_when_it_stops_amid_a_save`.

**Cost.** Nothing that was measured.
