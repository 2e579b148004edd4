# Two ways to lose a cue that had come

The third test of the media found both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A second field's cue was lost, or aired a frame early, if it had its frame's timestamp and no first field had come. | Half a period was taken off any such timestamp. | One on which a picture begins is left as it is. | `DataIn.ASecondFieldWithItsFramesTimestampNeedsNoFirst` |
| An inserter that marks every packet lost its first cue. | The frame left at its marker, and the habit was learnt from the packet that was then dropped. | A frame leaves 2 ms after its marker. | `DataIn.TheFirstCueRightBehindAMarkerAirsWithItsFrame` |

**Cost.** Data leaves the gateway 2 ms later.

**Left.** Such a first cue is still lost if it comes over 2 ms behind. On the real program that happened in one run of four, on a host with a load
of over 100. Holding every frame for a period would mend it, but would put data behind its picture, and lose it at short delays.
`DataIn.KnownBugTheFirstCueLongAfterAMarkerAirs` shows it.
