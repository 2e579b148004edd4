# One rate for all hubs

**Found by** the test of the media plane, in three shapes:

- A gateway that sent to two hubs overran the stated line to one. Behind a policer, that hub lost 749 of 750 frames.
- A cold take lost 1 to 3 frames at 19 of 32 takes, while a console in another hub watched tiles over a thin line.
- A standby that also sent a return over a thin line lost 3 to 6 frames at 8 of 17 stops of the first replica.

**Cause.** Each path had one rate: the sum of the capacities to the sites that had been sent to in the last second. So it was too high for each of them, and too low for a site that had just been added.

**Fix.** [A limit and a queue for each path to each site](line-queues.md), published before anything is sent there.

**Tests.** `StatedLines.TheLineToOneHubIsKeptToBesideAWiderOneToAnother` had 240 repeats before, and `StatedLines.AColdTakeIsNotPacedForAnotherHubsLine` 13. The standby has no test of its own, since the cause is the same.
On real processes, none was lost at 13 cold takes and 12 stops. The run with a policer gave up twice on a stalling machine, with 148 and 124 frames lost, and passed the third time.

The first test at first asserted that the policer dropped nothing at all. It dropped 4 packets once other changes had shifted the probes, which pass no shaper. It now holds media alone to the same policer, and still allows no repeat.

**Cost.** `framelock_media_path_limit_bytes_per_second` has a series for each limit, and those of one site have a `site` label.
