# The key of a removed tile led to another cut

**Found by** the console test. It showed in three ways.

| what was pressed | what happened | fix |
| --- | --- | --- |
| The key of a tile that was gone, then Space | The key did nothing, and Space aired the older preview | Every refused camera empties the preview, and says so |
| Down, for a last output that was just removed | The keys that followed cut the output before | The arrow is refused like any other after a move |
| A key on one's own page, after its camera's name went to another | It cut that other, until the pages had been read again | Pages are kept by id |

**Cause.** A press that found nothing was taken for no press. Personal pages were kept by name.

**Tests.** "the key of the last tile", "the key of a removed camera" and "an arrow for an output that has just been removed" in `tests/node/console-choices.test.js`.

**Cost.** A slip onto a digit that has no tile empties the preview. Left and Right now pass over tiles that have no camera.
