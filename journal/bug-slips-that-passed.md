# Empty options and impossible times passed for valid

**Found by** the test of the operator's tools.

**How it showed.** `take --not-before ''` cut at once, and `as-run --operator ''` exported everyone's cuts. `--since` took 30 February, and a zone of +25:00.

**Cause.** The parser of options reads an empty word as zero or as none. `strptime` checks each field alone.

**Fix.** No option of any command takes an empty word. The desk checks the day, the second and the zone.

**Tests.** "an empty word" in `cli.test.js`, and `Requests.ATimeThatDoesNotExist*`. **Cost.** A script that passed an empty option to mean none must leave it out.

`openapi.json` had two slips of its own: that a page edit which gets 503 changed nothing, and that the CSV has a default `limit`.
