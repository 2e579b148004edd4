# A desk's bundle runs a router

Known from the reviews, and shown by the test of known bugs. A desk's bundle, saved under a router's name, voted and gave every other bundle.
Twin receivers shared one key, so a pair could not end on its second twin.

**Cause.** A link used the key of its less trusted end. A desk talks to every gateway and receiver, so it needed the root. Twins talk to each other, so they needed one key.

**Fix.** Only routers have the root. Every other node has its own key for the routers, and a share from which it works out a key with each other such node
(`wire/pair_secrets.h`). Three other designs were weighed, and not built:

| design | why not |
| --- | --- |
| List each pair's key in both bundles | A new desk would need a new bundle at every venue. |
| Routers hand out pairs' keys | A desk that starts while the routers are down could ask no node what is wrong. |
| X25519, with certificates | Twins have no handshake, and each step of a replacement would need a new one. |

**Test.** `desks_bundle_runs_a_router`, `secrets_and_tokens_on_air`, `old_bundles_name_the_upgrade`, `pair_cannot_end_on_its_second_twin`, `Refusals.ADesksBundle*` and `Bundle.EachPair*`.

**Cost.** The upgrade needs new bundles, of 2 kB each, and then a replacement of the secrets to retire the desks' old ones. Bundles can no longer be made at a desk.
64 stolen shares give every pair's key, though no key that a router accepts. Routers still share the root: see [what stays open](bug-trust-that-stays.md).

The change of key had also made a receiver restart when it became a second twin. That rule stays, now under its own name.
