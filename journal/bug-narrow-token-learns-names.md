# A narrow token could tell which hidden names exist

**Found by.** The test of control clients.

**How it showed.** Starts, page edits, watches, meters and listening gave 403 for a real name, and 400 for a false one.

**Cause.** They looked a name up before they checked sight.

**Fix.** `find_seen` checks sight first, and so does a start. A hidden camera's id is taken for an unknown one.

**Test.** The case `narrow_token_learns_hidden_names`.
