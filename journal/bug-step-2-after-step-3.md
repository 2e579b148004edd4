# A reload took the bundle of step 2 after step 3

**Found by** the operator's second test. A restore or a late copy made a node accept the retired secret again.

**Cause.** `load_next_bundle` looked only at what the node would send under.

**Fix.** It also refuses a bundle whose previous secret the node has forgotten.

**Test.** `Secrets.AReloadNeverGoesBackToTheOldOne`.

**Cost.** None.
