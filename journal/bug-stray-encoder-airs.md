# A stray encoder aired as the camera

**Known** from [rtp-senders](rtp-senders.md), and shown by the connectors' test in two ways.

## After a gateway's restart

**Cause.** The gateway forgot who held each input, so the first whole frame won.

**Fix.** It notes the holders in a file beside its last good show file, from a thread of its own. After a start, another port on the holder's
machine waits 250 ms, and another machine 1 s. A file that is missing or damaged names nobody.

**Not built.** Barring other machines for good would keep an encoder that was swapped overnight off air.

**Test.** `Senders.AStrayGainsNothingByTheGatewaysRestart` and `Senders.AnotherTakesOverAfterTheGatewaysRestartIfTheHolderHasGone`.

**Cost.** A source that has moved while its gateway was down airs that much later.

**Left.** A stray still wins if the camera is away for that second. Data is not waited for, since a cue would be lost.

## In the camera's pause: no fix

A new port on the holder's machine, while the holder is silent, is packet for packet what an encoder's restart looks like. The two differ only
in whether the old port speaks again later. Any wait that is longer than a pause keeps a restarted camera off air for as long, and
the manual promises 250 ms. `sender` with a port rules the stray out. The case `stray_airs_in_a_pause` stays.
