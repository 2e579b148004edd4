# Incidents said "too few to stay on air" of a live show

**Found by** the trial of the console in a browser.

**How it showed.** A router died, a spare took its seat, and a second router died.

**Cause.** A fact keeps the team that its subject had when the alarm began, so the first router counted as seated for as long as it stayed down.

**Fix.** When the seats change, a witness ends the fact and begins another with the new team. Protection is judged by the team at that time, and names a spare that can step in.

**Test.** `tests/node/console-seats.test.js`

**Cost.** One more field in a stored fact. Older facts have it empty.
