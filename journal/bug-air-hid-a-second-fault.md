# An output's air hid a second fault, and overstated a first

The clients' test found all three.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With one destination switched off, the death of another hub's receiver changed nothing. | Of receivers in the same state, only the first gave its cause. | Each cause of the worst state is given, with its receivers. | `AirInTwoHubs.GivesEachCause*` |
| "On air at" named a twin that was dead. | Both twins were named for the better one's air. | Only a twin that serves is named. | The same |
| One of two destinations had no route, and the output read as wholly OFF AIR. | Any refused sender counted for all. | It is IN PART while a sender is neither refused nor switched off. | `AirOfAReceiver.IsPartialWhile*` |

**Cost.** Causes can be longer.
