# A held-up command was compared with the wrong press

**Found by** the tests of [the fixes for held-up commands](bug-held-up-commands.md), which had caused both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A held-up clear, or preview of an empty layer, was refused for another layer's preview. The take behind it aired the older preview. | The latest preview was dated for the whole output, and [each level's was guessed](bug-held-up-by-another-layer.md) from what stood on it. | Each level keeps its latest press. A preview or clear changes the levels that have no newer one, as if it had come first. | `HeldUpPreview.*` |
| An undated cancel and a dated booking were held up together on one socket. The booking was refused as the older. Previews and locks did the same. | The desk dates an undated command by its arrival. | Such a press is kept with its connection, and does not count against that connection's later commands. The latest press from elsewhere is kept beside it, and does. | `HeldUp.ACommandDoesNotGiveWayToAnEarlierOneOfItsConnection`, `HeldUp.AnEarlierCommandOfItsConnectionHidesNoNewerOne` |

Refusing a preview of two layers whole, when only one has a newer press, was set aside: the take behind it would air the other layer's older camera.

**Cost.** Three numbers in the store for each kind of press and each level that has been previewed, where there was one for each kind.
