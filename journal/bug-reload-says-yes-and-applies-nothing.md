# Reload says yes and applies nothing

Found by the test of changing a show. `reload` exited with 0, and neither applied nor refused an edit.

**Cause.** A node went only by whether it had seen the file match, and gave up in silence.

**Fix.** It also goes by the file's mark, and refuses an edit of an earlier version.

**Test.** `tests/known_bugs/cases/reload_says_yes_and_applies_nothing.py`.

**Cost.** None.
