# A search at a lower rate, and a take that was falsely overtaken

**Found by** the tests of the operator's tools and of clients' records.

**How it showed.** A search by the frames of an earlier, lower rate passed an empty answer for whole. A sender that had begun again at 1 was refused as overtaken.

**Cause.** The search's end was worked out at today's rate. An output's last command was dated by any answer with its number.

**Fix.** A last frame that seems older than the log sets no end. Only answers up to that command count.

**Test.** `search_by_frames_of_a_lower_rate_is_never_doubted`, `renumbered_senders_take_is_falsely_overtaken`.

**Cost.** Nothing that was measured.
