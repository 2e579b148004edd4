# A fast host clock made a desk's later commands look old

**Found by** the check of clients' records. One command reached a desk before it had locked, on a host an hour ahead. After the desk's next restart, that operator's takes
and previews were refused as overtaken.

**Cause.** Before the lock a desk numbers commands by the host's clock, and its numbers never came down again.

**Fix.** Those commands are sent nowhere, and now have a count of their own.

**Test.** `Names.OweNothingToTheHostClockOfADeskThatHadNotLocked`. **Cost.** None.
