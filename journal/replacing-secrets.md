# Replacing secrets on air

## The problem
Every key derives from one root, so a stolen router's bundle could be undone only by stopping the show. A venue's could be undone
only by renaming the venue.

## Options
Only the last was built, so the comparison is by reasoning.

| option | why not, or why |
| --- | --- |
| Routers send the new secret over their links | One command would do it all. But whoever has the old secret reads the new one, and theft is the main reason to replace it. |
| Each packet names its secret | No packet is tried twice. It costs a field in every header, and a change of the wire, for something done once a season. |
| Restart each node on a bundle with two secrets | The simplest. A venue with one gateway would lose its pictures three times. |
| **Reload the bundle, and try both secrets** | Chosen. A session keeps its counters and only its key changes, so no peer sees a restart. |

Each cipher remembers which of its two keys opened the last packet. So a sender's change costs one second try, and only a forged
packet is always tried twice. With one secret, the cost is one read of a counter for each packet.

It takes three steps, since a packet of media is encrypted once for all who take it. A sender cannot use the new secret for one router
and the old for another, so everyone must take both before anyone changes.

## What it leaves to the engineer
The command refuses a step out of turn in its own folder. It cannot see whether the last step's bundles reached their machines,
so each node says its step in an alarm. A node that is left two steps behind is cut off until it gets its bundle.

A desk's copy of the tokens is named after the secret, so that a store which is reused for another show opens nothing. It is now
read under either secret's name, and saved again at step 2.

## A test that asserted nothing
The first live test counted repeats under a label that no metric has, and so found none. It was caught only because its last
line, which starts a venue on the stolen bundle, waits for repeats.
