# Trust that stays

Three known bugs of security stay open. No code was tried for them, for these reasons.

## Panels and NMOS need no token

An SW-P-08 message has no field for a secret. A forger at a listed address sends the same bytes as the panel, so a desk that obeys the one obeys the other.
An IS-05 controller likewise sends nothing that names it, unless it speaks IS-10 or has a client certificate. Either would close the hole for controllers
that have it. Both are new features, and neither is built. Test: `nmos_needs_no_token`.

## A withdrawn token works in a hub that is cut off

Take two runs in which hub B is cut off from hub A. In one, the token is then withdrawn at A. B gets the same messages in both, so it answers the token alike.
To refuse it in that run is to refuse every token whenever a hub is cut off, and a production whose routers are all in B must go on.
The command therefore says "Withdrawn here, but". Test: `SpreadingToTwoProductions.KnownBug*`.

## A router that is taken over splits the schedule

A production must go on with any two of its three routers. Let r1 and r3 be cut apart, and r2 be hostile. To r1 it acts as an honest r2 would if r3 were dead, and
likewise to r3. Each must then commit, and r2 chooses different takes for each. Keys and signatures do not help, since r2 signs both. It takes four routers
to survive one that lies (Dwork, Lynch and Stockmeyer, 1988). The catalogue is such a schedule, so it can be split between two signed files, though no file can be forged.

Routers also share the root key, so one's bundle runs any node. That much could be mended, with shares for the routers too. It has not been, since a gateway would
have to encrypt for each router apart, and a hostile router would still choose what airs. Test: `routers_bundle_runs_another_router`.
