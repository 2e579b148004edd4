# Copies of packets drew paths away from a listed address

**Found by** the test of links.

**How it showed.** Copies of the routers' packets reached a gateway from another address, ahead of the originals. After a restart it talked only to that address, and its camera was dark.

**Cause.** A path took its first address from whichever packet came first. The original was then dropped as a copy, before its address was looked at.
A challenge likewise went only to the first.

**Fix.** An authentic copy from the listed address moves the path there. A challenge also goes to the listed address.
Using only listed addresses was not built: a second machine under one name must be heard, so that it learns that it has been replaced.

**Test.** `Refusals.CopiesThatWinEveryRaceFromTheStartDrawNoPathFromAListedAddress`.

**Cost.** A copy is decrypted if it comes from the listed address while the path is elsewhere.

**What cannot be mended.** A node that gives only `bind` has no address to prefer. Its first packet from a new address is all that tells of a NAT's new port, and a copy looks the same.
