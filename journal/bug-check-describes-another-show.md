# `check` and the rehearsal's judge described another show

**Found by** the tests of changing a show and of upkeep.

**How it showed.** They named other routers and ports than a grown show used, and a faultless rehearsal failed.

**Cause.** Both chose the defaults afresh.

**Fix.** `check` takes them from the last version that its folder knows, and warns if the show has run and it knows none. `rehearse play` leaves the desk's for the judge.

**Test.** `check_describes_another_show_than_the_one_on_air`, `rehearsal_of_a_grown_show_is_failed`.

**Cost.** Nothing that was measured.
