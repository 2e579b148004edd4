# A new `stores` at the upgrade started every production afresh

**Found by** the storage test. `stores` was not the default, and was changed in the same edit as the upgrade. Cuts, bookings and locks went with no word.

**Cause.** No release kept notes of its stores, so a router looked for old ones only under the new `stores` and the default.

**Wrong guess.** Nothing on the machine was thought to name the old place. Since `5b4627a`, each node's last good show file does.

**Fix.** A router on a new store also looks where those files have their routers' stores. The start then waits for an order.

**Test.** `UpgradeWithOtherStores.FindsThem*`.

**Cost.** A router's first start on a store reads the machine's last good files.

**Left.** `2acd2c6` kept no such file, and wrote nothing outside its stores. That machine was thought to be the same as a new one, but [its bundle tells](wrong-answers.md#stores-at-the-upgrade).
