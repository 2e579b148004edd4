# Five things that were said wrongly, or not at all

| found | cause | now | test |
| --- | --- | --- | --- |
| The hand-off sent one layer of two. | It passed over every picture after the first. | Each layer is a track. To refuse would have stopped hand-offs that work today, and a far end that reads one track still gets the first. | `LiveHandOff.EachLayer*` |
| `framelock start` said "ordered" with a router dead. | The desk answers when it has sent the order. | The command waits for the order's whole life, and lists the silent nodes and the production's alarms. | `stores.test.js` |
| "Wrong rate from" named two idle inputs. | All troubles of one venue's cameras that began at once were one incident, under the title of one. | They are one only if they would have the same title. | `TwoFaults.IdleInputs*` |
| The console listed one camera twice, after two swapped names. | The cut on air came first by an event, under today's names, and the log's row was taken for a copy. | The log's row replaces it. | `console-truth.test.js` |
| `init`'s token never expired. | [It was argued](bug-tokens-that-should-not-work.md) that whoever can read it can issue another. That is not so of a copy, in a backup or a browser. | 30 days. The cost is real: a show that still uses it then loses its command line, until one command renews it. | `Init.LeavesNo*` |
