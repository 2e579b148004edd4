# Routers that had lost their version took no order

**Found by** the tests of seats and of upkeep.

**How it showed.** After three lost disks, or with a backup that an old key had signed, `framelock start` failed and named no obstacle.

**Cause.** Only routers gave out versions, and a router with none holds no catalogue that could ask for an order.

**Fix.** Desks give versions too. If they have lost theirs as well, `apply --force --start-catalogue` goes by a note of the last version in the engineers' folder. No alarm names `apply --new` any longer.

**Test.** `three_lost_disks_get_no_order`, `backup_from_before_a_new_key_does_not_start`, `recovery every_disk_of_the_hub` and `recovery backup_from_before_a_new_key_with_no_desk`.

**Cost.** A desk that lies can give a signed file a wrong number, as a router can.

**Wrong guesses.** Accepting the old key for a first version would let a stolen key in. Ordering on the bare file would lose the count of additions, and with it the backup of any production that was added later.
