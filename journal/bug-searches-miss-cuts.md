# Searches of the log that missed cuts

**Found by** the tests of storage and of the operator's tools. Each gave status 200.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `from` and `to` found nothing of a show at another rate | The desk turned frames into times at the present rate. | Each cut is matched by its own frame number. | `AsRunFolderTest.ACutIsFoundByTheFrameThatItHadAtItsOwnRate` |
| A renamed sound, or a renamed camera or output that had left the show, lacked its earlier cuts | Only the show's cameras and outputs gave a name its id. | Sounds and stills do too. For any other name, its newest row gives the id. | `Desk.AsRun`, "after a rename" |

**Cost.** A search by frame opens each day's file. With `from` alone it also finds earlier shows at higher rates, whose frame numbers are higher. `since` does not.
