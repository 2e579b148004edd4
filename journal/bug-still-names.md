# A still's name could have a + or a control character

**Found by.** The test of control clients.

**How it showed.** The command line could not take it, and printed its escapes raw.

**Cause.** A still is named after its file, which no rule of names covered.

**Fix.** `check` refuses it. Nodes do not, since they read the version in force with the same parser.

**Test.** The case `still_names_are_not_checked`.
