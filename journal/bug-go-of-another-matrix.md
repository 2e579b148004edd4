# A go cut without its crosspoint of another matrix

**Found by.** The test of control clients.

**How it showed.** The rest was cut, and the go said `00`.

**Cause.** The parser dropped the store, so its group never knew.

**Fix.** The store is read and refused, and its go cuts nothing.

**Test.** The case `go_cuts_without_a_crosspoint_of_another_matrix`.
