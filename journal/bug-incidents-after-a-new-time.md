# Incidents were false after the show's time was corrected

**Found by** the test of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| From an hour behind, an outage of 3 s cost "540339 frames". | A receiver counted the numbers that the step passed over as skipped frames. | At a new lock it moves on to the frame that was due, by the new time, when it last looked. | `ReceiverTime.AStepForward*` |
| From an hour ahead, an incident stayed open with no alarm. | A fact stood unless its last word was 15 s old, and this one's lay ahead. | Nor does it stand if that is 15 s ahead. | `OneFault.ThatStoodOnATime*` |
| By reading: a keeper whose first time was ahead logged no incident until that time came. | What it had logged up to never went back. | It does. | `OneFault.IsLoggedByAKeeper*` |

**Cost.** None. **Left.** Facts keep the dates of the wrong time, as rows of the as-run log do.
