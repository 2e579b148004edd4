# An output outlived its removal while a router was down

**Found by** the operator's test and the media test. With one router down, an output was removed, and then added again with two layers. It stayed black or frozen. A take on it was
acknowledged, and undone when the router came back. A removed output's bookings also went on filling the log, and its camera could not be removed.

**Cause.** An output lasted until the last router had dropped it, and a dead router drops nothing. So the old output, with its old layers, stood in for the new one.

**Fix.** An output ends when two routers have dropped it, or given it other layers. The state remembers that the third outlived it, so that its old file does not bring the output back on its initial cameras.
A router does not air an output to which its own file gives other layers.

| also thought of | why not |
| --- | --- |
| Two routers drop it, and declare the third silent | A third that runs, and has missed both reloads, does the same harm as a dead one. |
| An output exists while two routers list it | One router that never had it and one on a mistaken file would end it, with its takes. |

**Tests.** `Outputs.*` in `tests/machine`.

**Cost.** Two stored fields. A removed output leaves the air at the second router's reload, not the third's.
