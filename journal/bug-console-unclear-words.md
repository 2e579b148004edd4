# The console's refusals were clipped, stale or in a programmer's words

**Found by** the trial of the console in a browser.

**How it showed.** Rows 11, 13 and 15 to 19 of that trial: an id as a name, "TypeError", "may not be saved" of a refusal, a clipped bar, "Outcome unknown" beside the cut that aired, Space refused after a still, an empty search of one second, and an ordinary mark for a booking that fell due off air.

**Cause.** Each place passed on what it had. No command was tied to its later cut.

**Fix.** Errors of the network get their words in one place. An unknown answer is kept by sender and number until that cut turns up. The bar grows downwards. Choosing a still or sound gives the keys back, after half a second if a key chose it. A table that has not changed is left alone.

**Test.** `tests/node/console-words.test.js` and `tests/node/console-seats.test.js`. The mark on the timeline, the title of the sound chooser and the removed still have no test.

**Cost.** Nothing that was measured.

**Wrong guesses.** Taking in all of Until's second broke a search that the API documents. The form now says that it is left out.
