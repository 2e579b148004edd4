# The log was doubted though nothing was missing

**Found by** the tests of seats and of records.

**How it showed.** Exports were refused after two orders for the catalogue, and from an hour after an order that followed a long break.

**Cause.** An ordered volume needs to know the one before it. The numbers showed a gap for the catalogue between, and expiry forgot the earlier volume.

**Fix.** A volume records each catalogue under which it ran. Expiry and searches share one test of which volume comes before.

**Test.** `log_is_never_whole_after_two_catalogue_orders`, `log_stops_being_whole_an_hour_after_an_order`.

**Cost.** Nothing that was measured.
