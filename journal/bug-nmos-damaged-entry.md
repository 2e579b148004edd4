# A damaged byte lost its own entry's NMOS connection

**Known** from [the mend of the record](bug-nmos-record.md). After a restart the stream went back to the show file's address, under `nmos_store`.

**Cause.** A checksum tells that an entry is damaged, but nothing held what it had said.

**Fix.** The saved file has all its entries a second time, after the first. Whichever copy is whole is taken. Earlier builds pass over the second list.

**Test.** `NmosSender.AConnectionOutlastsDamageToItsOwnEntry`, and `NmosSender.ADamagedByteCostsNoConnection`, which used to allow one loss.

**Cost.** The file is twice as long. Both copies of a short file share a disk block, so they do not outlast the loss of that block. A byte that turns the
file's version into another number still makes it unreadable.
