# A machine dialled the last show's routers

**Found by** the test of the operator's tools. A venue behind NAT still had the last show's file, and stayed off air in the next show, whose routers were elsewhere.

**Cause.** A copy with no mark counts as version 1. At version 1 it therefore passed for up to date, and its routers' addresses for those to which a backup had been restored.

**Fix.** Such a copy is not up to date if the machine had the same routers' addresses in another show, or if `join` reached a router where the version says that it is.

**Test.** `Folder.TakesNoAddressFromTheCopyThatItHadInTheLastShow`. No test has the mark that `join` leaves by itself.

**Cost.** A show that is still at version 1, and is restored onto the addresses of a machine's earlier show, needs that machine's copy to be edited after its first start.
