# A power cut just after an orderly stop made it a crash

**Found by** the core test. Every node was stopped in good order, and started on a file that moved a production. The power failed within 2 s.
Some nodes then went back to the old file and others kept the new. Nothing aired, and takes were acknowledged. That was 6 runs of 6, and none of 2 with the disks synced after the stop.

**Cause.** A node removes its `.running` mark as it stops, but did not sync the folder. So the mark came back on some disks.

**Fix.** The folder is synced. So is that of a store's `.left` note, which had the same mistake and has no test.

**Test.** `OrderlyStop.IsNotTurnedIntoACrashByAPowerCut`.

**Cost.** A stop waits for one sync.
