# Second engineer cannot start another show

Found by the test of upkeep. A folder that was copied before the founding could never start another show.

**Cause.** `apply --new` went only by the folder's note.

**Fix.** It also asks the desk.

**Test.** `tests/known_bugs/cases/second_engineer_cannot_start_another_show.py`.

**Cost.** None.
