# A wind-back undid bookings that had aired

**Found by** the test of the core. [The cure for `schedule_ahead`](bug-cure-for-schedule-ahead.md) had the fault from its start.

**How it showed.** A show ran an hour ahead, and a booking aired. After a restart on the right time and the order, the output was back on the camera
before, and the booking cut again an hour later. So did every booking since the last command.

**Cause.** A quiet production saved nothing, so its disks ended at the last command. The wind-back took every later booking for one that had yet to air.

**Fix.** A router that commits the tick of a booking saves an empty tick. The format is the same. Saving at an orderly stop was not built, since it would miss a power cut.

**Test.** `WindBack.ABookingThatAired*`.

**Cost.** One small save at each router for each booking. A booking that airs in the moment of a power cut can still be missed.
