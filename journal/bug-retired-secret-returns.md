# A retired secret came back

**Found by** the operator's test, three ways.

- A desk left the show, the secrets were replaced, and the desk was listed again. The next `secrets --replace 1` rewrote every
  bundle from that desk's retired root. No file then held the secret in use, and a router that crashed could not come back.
- A venue that returned likewise kept its dead bundle. `secrets` and `check` both said that all was well.
- A venue was renamed with `id`, and later took its first name back. Its gateway chose the retired file of that name, with the good one beside it.

**Cause.** A bundle was trusted by its file's name. The root was that of the first router or desk, by id.

**Fix.** The root is the one from which most of the show's own bundles derive, counting those that are one step behind,
since a step may have been cut short. A tie is refused. `secrets` rewrites a bundle that does not derive from that root, and
`check` names it. A bundle now
lists the marks of its show's root secrets, by which a gateway tells the newer of two.

**Wrong guess.** "Two roots that share a secret are the same" is not enough. A desk that left after step 1 shares the new
secret with the rest, and its file would have been taken for the next replacement's step 1. `ReturningNode` has that case.

**The first fix brought four bugs,** which the secrets' test found.

| bug | now |
| --- | --- |
| Five stale copies on one machine outvoted the bundle in use, which `secrets` then overwrote. | A root that a later lineage names has no vote. |
| Each step deleted every other bundle below the folder, a rehearsal's too. | Nothing is deleted. The vote makes that needless. |
| An empty lineage, as version 2 has, began every other, so a gateway took a rehearsal's bundle. | It yields only to a file where a renamed venue's would be. |
| A hub's folder that was a link was not read. | Each node's own path is read too. |

**Tests.** `Secrets.OneBundleInUse*`, `Secrets.ThoseOfAnotherShow*`, `Secrets.AHubsFolderMayBeALink`, `ReturningNode.*` and `Secrets.AGatewayWithABundleUnderEachOfItsNamesTakesTheNewest`, in `tests/show/secrets_test.cpp`.

**Cost.** Bundles are now of version 3, which earlier releases refuse. Versions 1 and 2 are still read.

## Stale copies still outvoted two kinds of bundle

The test of the stores found that `secrets` overwrote a gateway's bundle in use, and a router's of version 2, from the stale copies beside them.
Now any node's lineage can show that a root has been replaced. A root with no lineage condemns nothing, since two such files give no sign of which is the later.
So a stale bundle among files of version 2 goes unnamed, as it did in that release. `Secrets.AGatewaysBundleInUse*` and `Secrets.ThoseOfAnEarlierVersion*` show both.
