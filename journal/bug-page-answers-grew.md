# Answers about pages gained fields that nobody had asked for

**Found by** a script for `d6471da`, which compares a whole answer with the pages that it saved.

**Cause.** [Two](bug-late-save-of-a-page.md) [fixes](bug-console-editor-names.md) put `version` and `ids` in every answer.

**Fix.** Only `/v1/pages?versioned=1`, and an edit that gives a `version`, get them.

**Test.** "an operator's pages are saved and read" in `tests/node/api.test.js`. **Cost.** `/v1/pages` refuses any other query, as other paths that take one do.
