# A router checks its own memory

## The problem

Routers compare checksums of their states, but a peer's comes a hop too late for the picture. With the other replica out, a router whose copy of a batch or a booking had changed aired a wrong cut.
`Divergence.KnownBug*` showed it. Yet such a router needs no peer to find that out.

## Finding it

| where the bytes lie | check |
| --- | --- |
| A batch, from its owner to its commit | The owner ends it with a seal of 6 bytes. A copy that comes with a broken one counts as not yet come. One that a router holds is checked as it is sent on, and as it is applied. |
| The state, between ticks | It must have its last checksum before a tick is applied, before it is saved, sent, offered or made into a cut list, as a booking falls due, and once a second. |

The check before a tick matters most. Without it the damage would go into the next checksum, and look sound. It doubles the checksums of a tick that holds something, and adds no hop.

The seal is a last Protobuf field with a number that no struct has, so stored ticks need none, and nothing that decodes a batch has changed.

## What to do then

| option | against it |
| --- | --- |
| Leave and rejoin, as when outvoted | A life that has left offers its ledger. With a peer down or restarting, a start could take the damaged one, and give it to all three. |
| Mend the state in place, from the saves | The saves may be behind, so it would need the next option as well. |
| Stop until someone restarts it | One flipped bit would cost the production a router. |
| **Start again from the disk** | Built. It is a crash of that one member, which the protocol already survives. The member keeps a copy of what it has saved. |

## What cannot be helped

A router that computes wrongly from sound bytes has a checksum of its own wrong state. Until a peer's comes, that run looks just like one in which it is right and the peer is slow, where the picture must leave.
So its cut airs if the other replica is out, and is never acknowledged or logged. The two `Divergence.KnownBug*` tests now show that, by sealing the altered batch again.
Memory that changes a command before its owner seals it, or a cut list in a worker, is not found by this either.

**Tests.** `Divergence.ABatchWith*`, `ABatchThatChanges*`, `ABookingThatBadMemory*` and `BadMemoryIsNoPart*`. The mutants are `believes-a-broken-seal`, `applies-a-broken-seal` and `never-checks-its-memory`.
