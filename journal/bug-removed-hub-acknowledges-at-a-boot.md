# A removed hub acknowledged takes at each boot

**Found by** the test of the operator's tools.

**How it showed.** A dead hub was forced off and removed. When its power came back, its desk acknowledged takes for 5 s. None aired or was logged.

**Cause.** Routers that heard each other first asked whether they were removed after 5 s, by one path at a time. Their stores brought the old version back at the next boot.

**Fix.** Every node asks as it starts, by all paths at once, and stops as soon as it hears. A router asks again each second for 5 s. [Later boots](bug-removed-node-returns-at-a-boot.md) do not start it at all.

**Test.** `removed_hub_acknowledges_at_each_boot`.

**Cost.** A few packets at each start. The first boot does not wait for an answer, so a hub that boots cut off still runs, as the known issues say.
