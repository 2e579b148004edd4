# Commands that were held up undid newer ones

**Found by** the tests of the core, of clients and of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A desk was stopped for 12 s. Its old cancel, preview, unlock and booking then undid what the operator had since done at another desk. | Only live takes had a patience. | Each output keeps the latest press of each kind, and refuses a command that would undo one over a second newer. | `HeldUp.ACommandUndoesNoNewerOne` |
| An undated take whose second half was held up for 3 s aired over a newer cut. | A WebSocket message was dated from its last bytes. | It is dated from its first. | `stale-takes.test.js` |
| After a desk's stall, a fresh take with `pressed_frame` was refused. | The desk judged it by its own guess of the arrival. | The client's date counts. | `Dates.*` |
| After a desk's stall, an undated take from its last moment was refused with the older ones. | The kernel stamps only the newest segment, so its stamp was never used. | It is used if only one segment was waiting, which the kernel's count shows. | `stale-takes.test.js` |
| A press dated 5 s ahead was `unknown`. | Only routers judged it, and they cannot keep a refusal until any date. | A desk refuses one that it has just numbered, since no other copy exists. | `Dates.*` |
| `framelock take` exited with 2, which means that nothing changed, for a take that aired. | A lost answer was treated as any other error. | Once the command has left, that is `unknown`. | `stale-takes.test.js` |

A patience for every command was set aside: it would refuse a rundown that takes over a second to load, and the retry of a booking after `unknown`.

**Cost.** Four frame numbers for each output, in the store. `preview`, `cancel`, `lock` and `unlock` date their press as `take` does, for one round trip. Each read from a client costs one more system call.

## What cannot be mended

An undated take that the network holds up whole has the same bytes, and the same arrival, as a fresh one. A test in `stale-takes.test.js` shows it, and is
expected to fail. And if several segments wait on one connection of a stopped desk, [only the newest has a stamp](dating-a-press.md), so all are dated from
the stop. The count of segments does not help: an old take and a fresh one in two segments leave the same bytes, count and stamp as two old takes
whose last byte was held up. `pressed_frame` is the cure for each.
