# A version carries on all that the newest one knew

**The problem.** A version holds what does not follow from the file: panels' numbers, and how many productions of each name have ended. The engineer's program works these out from whichever version it finds,
and nobody checked them. An old program, a restore, `apply --new` or a file with no panel each lost some. A lost count read as zero, which let ended tokens work again.

**The rule.** There are four ways to make a version, and each now carries on from the newest.

| way | rule | entry |
| --- | --- | --- |
| Any file | It numbers every camera and output, and remembers the numbers that have been freed. | [panel-numbers-move](bug-panel-numbers-move.md) |
| Any program | The approval names its signer's wire version, and a desk refuses an earlier one. | [old-apply-forgets](bug-old-apply-forgets.md) |
| An order | It builds on the later of the desk's version and the folder's note, and a note never goes back. | [restore-goes-back](bug-restore-goes-back.md) |
| A founding, or an order that lacks the newest | Counts cannot be carried on, so a new series of tokens begins. | [ended-token-returns](bug-ended-token-returns.md) |

**What was weighed, by reading, and not built.**

- *Routers compare each file's pins with the last.* An order may follow another history than a router's, as when a hub takes a show back, so the check would refuse the one order that can bring the show back.
  It also finds only the members that it lists. The signer's version covers those to come.
- *A random identity for each production.* Nodes in one folder must all make the same file from one edit, so packing may draw nothing. And a restore brings old identities back as it does old counts.
  A count within a series does the same work, and the series is drawn only by the command line.
- *Routers fetch a later version from gateways.* That would need no note. But a version's number is not signed, so a stolen gateway could put a refused file in force. A gateway's word now only refuses an order, or ends tokens.

**The invariant.** `Succession.NoButtonMovesAndNoDeadTokenReturns` plays random lives of 60 steps: edits, lamps that come and go, restores, hubs that take the show back, and further shows.
Each thing keeps its number and labels, no number passes to another, and a token cuts just its own team's production. It runs the real packing, ordering and labelling, but no nodes. Five mutants must fail it. It held in 5,000 fresh lives.
It failed the first draft of the rule: a hub that took the show back copied the later numbers, but did not free those of cameras that its own file lacked, so a label moved.

**What stays open.**

- If no note and no node that answers knows of a later version, an order cannot know of it either.
- A hub that takes the show back runs its old file. Until the next file, an ended token may see the status and log of a name that this file lacks. It cuts nothing.
- A venue's own `tally` numbers its cameras by the file. A file that would move one is refused only while that venue has the key.
