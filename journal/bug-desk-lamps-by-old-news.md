# A desk's lamps followed old news

**Found by** the test of clients and connectors.

**How it showed.** A cut-off desk lit a cancelled booking. Lamps that a file took away stayed lit. A production that had never run stopped every dark display.

**Cause.** A stale view was run on by the clock, listeners were never dropped, and one unheard production put all cameras in doubt.

**Fix.** A view stops at its last live frame. Listeners that no desk works are put out. Only the sources that an unheard production can use are in doubt.

**Test.** The cases `cut_off_desk_lights_a_cancelled_booking`, `desk_leaves_lamps_lit_that_a_file_takes_away` and `added_production_stops_a_desks_dark_lamps`.

**Cost.** Nothing that was measured.
