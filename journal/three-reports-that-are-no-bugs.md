# Three reports that no change would mend

**A start waits after a power cut as a spare takes a seat, with one more bad disk.** One stayer is left, beside a spare with no ticket, a dead router and a lost disk.
The lost disk and the dead router may have undone the claim and acknowledged takes, or the spare may have been rolled back. The stayer's disk is the same either way. That is two of three disks away, for which an order is promised. [The options were weighed before](bug-power-cut-as-a-seat-changes-hands.md).

**A start waits when two earlier disks return after an order.** Both histories have acknowledged takes, so either choice loses some, and only a person may make it.
`recovery disks_that_turn_up_after_an_order` plays the way back to the earlier disks. Both cases are now rows of [the manual](../docs/recovery.md).

**A node refuses the signature of a file that has a member it does not know.** Keeping unknown fields would have it act on an approval or a pin that it cannot read, and so run another show than its peers.
The refusal is right. Such a member needs a new version of the wire, which `Versions.GainNoSignedMember*` now enforces.
