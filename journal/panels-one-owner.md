# A go says what it cut, and a protect belongs to its connection

## A go across two productions

**The problem.** If one production failed as the go was sent, the other cut, and the panel got `7B 02`, the same as when nothing had cut.

Two schedules cannot cut both or neither: whichever decides last may fail after the first has decided, and frames do not wait.

| option | leaves | costs |
| --- | --- | --- |
| Ask each production first, and then take | a failure within one round trip | a round trip, in which a later connect could pass the go |
| Book both some way ahead, and cancel if one does not answer | a desk that dies or is cut off between the two | that lead on every such go, and the panel's later connects must wait behind it |
| **Tell the panel** | a partial go, which is told as one | nothing |

The first two only narrow the gap, so they would still need the third. They were not built. `7B` has three values. `00` now means all, `02` none, and `01` (cleared) that the panel must go by the `03` of each crosspoint.
An unknown result is `01` too, also within one production. To send no `7B` was the other way to say it, but a panel would wait.

**Test.** "a go that one production misses" in `panel-truth.test.js`. The case `go_cuts_one_production_of_two` asks for all or none, and is expected to fail.

## Panels at one address

**The problem.** A connect names no device, so any panel at a protector's address could cut its output.

Two panels behind a NAT, and one control system that protects on one connection and cuts on another, send the very same bytes. [Going by the connection](bug-panels-told-wrong.md) was once taken out for shutting out the second.
No rule serves both, so the desk takes the reading that can only refuse, and `swp08.one_panel` gives it the fact that it lacks.

To go by the connection always would make every lone panel protect again after a reconnect or a change of desks. So it applies once an address has had two connections at once, until the desk restarts.
A sibling that is the only one ever to connect to this desk still passes for the protector, and so do panels that share one connection.

**Test.** "a protect keeps off the other connections" in `panel-truth.test.js`, in place of the case `panel_cuts_anothers_protected_output`.
