# Own setting raises an alarm for good

Found by the test of changing a show. Editing `metrics` in a stale copy raised `show_differs` for good.

**Cause.** Any change of the text counted as an edit of the show.

**Fix.** The node keeps the unedited text, and compares what the two say, without own settings or addresses that it has taken.

**Test.** `tests/known_bugs/cases/own_setting_raises_an_alarm_for_good.py`.

**Cost.** The node's note holds two texts of the file.
