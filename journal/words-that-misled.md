# Things that were said wrongly, or not at all

| found | cause | now | test |
| --- | --- | --- | --- |
| The hand-off sent one layer of two. | It passed over every picture after the first. | Each layer is a track. To refuse would have stopped hand-offs that work today, and a far end that reads one track still gets the first. | `LiveHandOff.EachLayer*` |
| `framelock start` said "ordered" with a router dead. | The desk answers when it has sent the order. | The command waits for the order's whole life, and lists the silent nodes and the production's alarms. | `stores.test.js` |
| "Wrong rate from" named two idle inputs. | All troubles of one venue's cameras that began at once were one incident, under the title of one. | They are one only if they would have the same title. | `TwoFaults.IdleInputs*` |
| The console listed one camera twice, after two swapped names. | The cut on air came first by an event, under today's names, and the log's row was taken for a copy. | The log's row replaces it. | `console-truth.test.js` |
| `init`'s token never expired. | [It was argued](bug-tokens-that-should-not-work.md) that whoever can read it can issue another. That is not so of a copy, in a backup or a browser. | 30 days. The cost is real: a show that still uses it then loses its command line, until one command renews it. | `Init.LeavesNo*` |

## The dates of incidents

**An outage began too early.** Each witness dates it from when it last heard the node, and the earliest stood. An idle link is probed only every 4 s. The node ran until the last witness heard it, so the latest start within those 4 s
now stands, leaving out witnesses that had just started. A node that loses some peers and dies a moment later is dated from its death. Tests: `OneFault.AnOutage*`.

**An incident opened again after the time was put back,** as the time passed its last word. A node that sees a standing fact dated well ahead now ends its own copy. If its own time was the wrong one, the witness's next word, within 5 s,
brings the fact back. Test: `OneFault.ThatStoodOnATimeThatWasPutBackStaysOver*`. Facts still keep the dates of the wrong time.

**Looked at again, and left.**

- A second fault within seconds of the first is put to it. To tell two deaths 4 s apart from one power cut needs their times to better than that, and a desk or spare is watched only over idle links. A rule by their ends would be one more threshold.
- [Lamps](bug-tally-in-doubt.md), [green lamps that two desks share](bug-shared-green-lamps-stay-dark.md) and [one silent level](bug-one-silent-level.md): I found no gap in those proofs.
  The blink could be ended by a link between twin gateways, and the silent level by a setting that says which must never be silent. Neither was built.
