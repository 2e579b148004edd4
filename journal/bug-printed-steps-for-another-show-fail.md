# Printed steps for another show fail

Found by the test of upkeep. The steps that `apply --new` printed did not work.

**Cause.** They did not say to stop the routers, and `reset` skipped a locked store in silence.

**Fix.** They say so, and `reset` fails on such a store.

**Test.** `tests/known_bugs/cases/printed_steps_for_another_show_fail.py`.

**Cost.** None.
