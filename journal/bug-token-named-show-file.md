# A token may be named `show file`

Found by the test of upkeep. Such a token's cuts passed for a forced file's in the log.

**Cause.** The name came after the list of reserved ones.

**Fix.** It is on the list.

**Test.** `token_may_be_named_show_file`.

**Cost.** An old token of that name is logged as `show file (token)`.
