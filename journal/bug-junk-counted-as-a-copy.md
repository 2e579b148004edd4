# Junk that was counted as a copy

**Found by** `Protected.JunkIsCountedAndCostsNothing`, when the wire's version changed and other random headers came to bear it. One packet of 93,970 was neither malformed nor forged.

**Cause.** A receiver counted any twin's note that it had no use for as a surplus copy, whoever it claimed to be from.

**Fix.** One from a sender that the show does not have counts as forged. It costs nothing.
