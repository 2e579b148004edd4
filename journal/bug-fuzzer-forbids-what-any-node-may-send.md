# The fuzzer of control packets forbade three topics that any node may send

**Found by** the fuzzer of control packets, by chance.

**How it showed.** It aborted when a venue's `kAdoptionRequest` reached a router.

**Cause.** Its list of what a venue may send was older than `kApply`, `kFounding` and `kAdoptionRequest`. Any node may send those: an apply and a founding carry the engineers' signature, and a request for an adoption changes nothing.

**Fix.** The list has the three. The product is unchanged.

**Test.** `fuzz.control_packet`.

**Cost.** Nothing that was measured.
