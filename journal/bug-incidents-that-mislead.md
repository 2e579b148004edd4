# Five ways in which the list of incidents misled

**Found by** the test of the console. The tests are in `tests/incident/incidents_test.cpp`.

| it showed as | cause | fix | test |
| --- | --- | --- | --- |
| r2 and r1 died, and only r1 was started. The remedy was to check the network, and r2 had cost "nothing on air" | A router that answers counted as working, though it waits for both others. The stall stayed with the outage that began nearest to it | A router that has not joined is no spare. What outlasts one router's outage is put to the one that is still down | `ARouterThatCannotJoinIsWaitingForTheOneThatIsStillDown` |
| A large outage left the list after 52 small ones | The newest were chosen, and only then sorted | All are told and sorted, and then the list is cut | `ALimitKeepsTheWorstHoweverManySmallOnesFollow` |
| Two outputs fell back, and the title named one | The title was made from one effect | It names all of that kind | `ATitleNamesEveryOutputThatIsLeftOnItsFallback` |
| A refused file was two incidents after a desk's restart | Like troubles were joined only if they began within 5 s | Mistakes, which stand until someone mends them, are joined while they overlap | `ARefusedFileIsOneIncidentThroughADesksRestart` |
| An output's own line gave an estimate or a bound as a plain figure | Only the sum said "about" or "up to" | The API has `at_most`, and both clients use it | the power cut of `tests/node/incidents.test.js`, for "about" |

A wrong guess: putting only the stalled schedule to the router that is still down. The repeats then stayed with the other, and so did the wrong remedy.

**Cost.** A query now words every incident in its span of time, whatever its limit. For up to 8 s after r1's return the cost is still told under r1, with the right remedy.
Afterwards both incidents tell of the seconds in which both were down.
