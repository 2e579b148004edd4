# What the tests of the last mends found, and is still open

**Found by** the tests of storage, of the media and of the console, each reading the newest mends. Each showed on real processes. No fix has been tried yet.
[open-bugs](open-bugs.md) names their tests. The causes are read from the code.

| how it showed | cause | caused by a mend |
| --- | --- | --- |
| A hub that returned after a move to newly added routers kept its old file. Its desk acknowledged takes that never aired. | `is_on_air_elsewhere` never lets an old router follow strangers, nor any node while an old router answers. | [Yes](bug-move-in-a-power-cut.md). That mend stays, since its bug lost a schedule in silence. |
| A reload that undid a camera's rename was refused while the start waited. | Routers that wait do not say what is on air, and `why_not_yet` takes that for doubt. | No |
| A production that was added again, on another venue, waited for an order and then froze on its old camera. The first script for that bug showed it. | A lock now keeps a removed schedule, and the only order brings it back. | [Yes](bug-rename-drops-locks.md). The mend stays, since its bug dropped locks in silence. |
| A twin receiver's pause of 0.8 s switched an NMOS output off. | Within a second, `to_verdict` ranks a booking that was made on stale state over one that was refused on time. | Yes. The mend stays, since its bug needed only a twin that was down. |
| Coarse timestamps repeated 100 frames of 400 at twin gateways. It was 245 before the last mend. | `TwinNumberer::advance` rounds with no hysteresis, so two pictures share a number. | No |
| A jump of 120 to 200 ms froze a free camera for 3 s at twin gateways. | The old cadence is kept through a slip's notice. | No |
| A woken replica lacked 2 or 3 frames when the other stopped 0.11 s later. | A gateway sends to it again only once it is heard. | [Yes](bug-cameras-sent-to-a-dead-router.md). The mend stays, since its bug cost frames at one fault. |
