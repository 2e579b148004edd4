# The cure for `schedule_ahead` lost bookings and the log

**Found by** reading the manual. A schedule that had run on clocks an hour ahead stayed dark for that hour. The only other cure was to empty the stores.

**Fix.** A cold start on such a schedule is one more doubt. An order winds it back to the present, with each output's last cameras, previews, lock and bookings to come.
With no order, the routers try again once they have waited as long as it was ahead.

Winding back with no order was not built. The present clocks may be the wrong ones, and frames would get their numbers twice.

**Tests.** `ColdStart.AScheduleThatIsFarAhead*`, `AnHourAhead.*` and `HalfAMinuteAhead.*`.

**Cost.** After the order, the log has rows of both runs for the time that is covered twice. A booking that aired early does not air again.
