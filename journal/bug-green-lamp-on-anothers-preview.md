# The green lamp showed one camera, and the take aired another

**Found by** an earlier test of the console. It was a known issue.

**Cause.** A console's take airs its own choice, but an output had one preview. When another operator replaced it, the first camera went dark and cold.

**Fix.** A preview with `only_own` is kept beside the output's, warm and green. [A preview for each sender](commands-expire.md) had been set aside because nothing would end that of a closed tab.
So this one lapses after 5 s, and a console repeats it every 2 s, only for what its next take would air and only while that is not the output's preview.
An empty slot changes nothing, so in a quiet show a router offers one that is just for tidying.

**Tests.** `Previews.OneThatIsOnlyItsSenders*`, `Acknowledged.APreviewBesideAnothers*`, and "the schedule keeps a tab's preview" in `console-choices.test.js`, which had been an expected failure.

**Cost.** Two lamps may be green for one output, and both cameras are sent. The first is dark from the moment that it is replaced until its console's request is decided.
