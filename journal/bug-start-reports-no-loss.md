# `start` reported a loss that did not happen

**Found by** the test of a chief engineer's work.

**How it showed.** The order was given while the routers still booted. It printed that the production had begun with none of its bookings or locks. All were there.

**Cause.** The sentence was worked out before the order, when no router answered, and printed for whatever then went live.

**Fix.** For 30 s after a start, routers say when the schedule that they began from had stopped, as `schedule_resumed_from_seconds`. `start` reads that once the production is live.

**Test.** `SalvoOfADeadProduction.ItsRoutersSayWhen*`, and `LiveApply.CarriesOnFromTheNewestVersion*` for a real loss.

**Cost.** One metric.
