# Last shows bundle opens the next

Found by the test of upkeep. The last show's bundle joined the next, once its `show` line was edited.

**Cause.** The new show kept the root secret.

**Fix.** The old bundles are set aside, and a new secret is drawn.

**Test.** `tests/known_bugs/cases/last_shows_bundle_opens_the_next.py`.

**Cost.** Tokens that only the stores knew must be issued again.
