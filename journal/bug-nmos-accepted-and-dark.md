# NMOS accepted connections that could not work

**Found by** the tests of the connectors. Each was answered 200.

| it showed as | cause | fix | test |
| --- | --- | --- | --- |
| A spare encoder at the dead one's address never aired | An activation did not reach the sender lock | It lets another machine in, until the holder has delivered five frames | `ConnectedInput.*`, `Lock.ANewConnection*` |
| An input at `0.0.0.0` joined groups on loopback | Its address was that of the route to `0.0.0.0` | It is that of the route to a group, and is saved as `auto` | `NmosInput.AWildcardHas*` |
| A second leg stayed on the first network | For an interface with no address, the kernel offers another's, which was saved | It is `0.0.0.0`, which means the file's | `NmosInput.ALegStaysOnItsInterface*` |
| A stream of another rate was taken | Only `exactframerate` was read | `a=framerate` is read too, to within its rounding | `NmosInput.JudgesARate*` |
| A sound that was put back to `auto` was silent | The last SDP file's clock offset stayed | Going back to the file's address drops that SDP file | `NmosInput.LeavesASendersClockOffset*` |

Freeing the lock outright would have let a stray race a live camera at each activation.

The last release saved loopback for a wildcard. Read as it stands, that would now have narrowed the input to loopback, so it is read as `auto`.
A picture's saved SDP file is no longer judged again at a start, or the stricter rule would have lost its connection. `NmosFixture.*` has both.

**Cost.** A leg that the last release tied to the wrong network stays there until it is connected again.
