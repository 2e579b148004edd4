# A second upgrade ran the first one's file

**Found by** the test of upkeep.

**How it showed.** After going back to 3.0.0 and adding cameras, the upgrade dropped a take and a booking.

**Cause.** The key of the first try was still in the folder, so nodes found their old versions under the same show.

**Fix.** `framelock secrets` draws another show's key if the show has been founded, and every bundle is again from before 4.0.0. The old key is kept beside it.

**Test.** `second_upgrade_drops_cuts_and_bookings`.

**Cost.** Nothing that was measured.
