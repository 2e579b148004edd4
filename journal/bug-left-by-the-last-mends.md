# What the tests of the last mends found, and is still open

**Found by** the tests of storage, of the media and of the console, each reading the newest mends. Each showed on real processes. No fix has been tried yet.
[open-bugs](open-bugs.md) names their tests. The causes are read from the code.

| how it showed | cause | caused by a mend |
| --- | --- | --- |
| A hub that returned after a move to newly added routers kept its old file. Its desk acknowledged takes that never aired. | `is_on_air_elsewhere` never lets an old router follow strangers, nor any node while an old router answers. | [Yes](bug-move-in-a-power-cut.md). That mend stays, since its bug lost a schedule in silence. |
| A reload that undid a camera's rename was refused while the start waited. | Routers that wait do not say what is on air, and `why_not_yet` takes that for doubt. | No |
| A production that was added again, on another venue, waited for an order and then froze on its old camera. The first script for that bug showed it. | A lock now keeps a removed schedule, and the only order brings it back. | [Yes](bug-rename-drops-locks.md). The mend stays, since its bug dropped locks in silence. |
| A twin receiver's pause of 0.8 s switched an NMOS output off. | Within a second, `to_verdict` ranks a booking that was made on stale state over one that was refused on time. | Yes. The mend stays, since its bug needed only a twin that was down. |
| A woken replica lacked 2 or 3 frames when the other stopped 0.11 s later. | A gateway sends to it again only once it is heard. | [Yes](bug-cameras-sent-to-a-dead-router.md). The mend stays, since its bug cost frames at one fault. |
| A click on Salvo was lost, and Take cut half the salvo. | `refill` replaces the button between the mouse's down and up. | No |
| A camera that was ticked while Save waited was lost. After a conflict, Enter did nothing. | The boxes stay live while Save is disabled, and a disabled button loses the focus. | Partly |
| A desk that was 12 s late made a 5 s power cut last 16 s. | Not traced. | No |
