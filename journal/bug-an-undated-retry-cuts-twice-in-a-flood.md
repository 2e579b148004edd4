# An undated retry cut a second time on a busy production

**Found by** the test of the record.

**How it showed.** A numbered take with no date was sent again after 17 s. Another operator had sent 6,400 previews meanwhile. The retry was obeyed, and undid a later take. The manual says that it is `unknown`.

**Cause.** Past 6,000 answers the state forgets the oldest, and takes any earlier press for unknown. A desk dates an undated command as it arrives, so the retry looked new.

**Fix.** When an answer is forgotten early, the state keeps its sender's highest forgotten number until the 30 s are over. A router answers `unknown` to an undated command of that sender that is
numbered no higher, and does not offer it. Past 30,000 records, one stands for all further senders. To answer `unknown` to every undated command in a flood would have needed no record, but would have stopped them all.

**Tests.** `FloodedQueue.*`, with the mutant `an-undated-retry-looks-new`.

**Cost.** One record for each such sender. The state machine decides as before, so old ticks replay unchanged. That leaves one gap: a router that is more than 5,000 commands behind the others, and still voting, could offer the retry.
