# The log missed `channels` that moved to another level

**Found by** the test of pictures and sound at the RTP edges.

**How it showed.** A file moved `channels = [2, 1]` from the first level to the second. Both changed on air, and the log's last row still gave the old channels.

**Cause.** The digest that tells the log of a change chained all the levels' lists, with nothing to say whose each was.

**Fix.** Each level's lists are part of that level's own entry.

**Test.** `Heard.TheLogIsToldWhenChannelsMoveToAnotherLevel`, which failed without the fix.

**Cost.** None.
