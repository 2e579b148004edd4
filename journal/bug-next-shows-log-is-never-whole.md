# Next shows log is never whole

Found by the test of upkeep. The next show's log answered 503, for a production of the last.

**Cause.** The desk's note of the log named no show.

**Fix.** The desk's records name their show, and another show drops them.

**Test.** `tests/known_bugs/cases/next_shows_log_is_never_whole.py`.

**Cost.** None.
