# What the tests of the last mends found, and is still open

**Found by** the tests of storage, of the media and of the console, each reading the newest mends. Each showed on real processes. No fix has been tried yet.
[open-bugs](open-bugs.md) names their tests. The causes are read from the code.

| how it showed | cause | caused by a mend |
| --- | --- | --- |
| A woken replica lacked 2 or 3 frames when the other stopped 0.11 s later. | A gateway sends to it again only once it is heard. | [Yes](bug-cameras-sent-to-a-dead-router.md). The mend stays, since its bug cost frames at one fault. |
| A hub that only receives repeated all 50 frames of a second in which its link to the hub of both replicas was cut. This breaks the promise on one cut link, and was seen only in the simulator. | A replica sends only straight to a receiver, never by way of a third hub. With replicas in two hubs the same cut cost nothing. | No. |
