# An undated retry got an error after a rename

**Found by** the test of clients and connectors. The check of the record found it too.

**How it showed.** 400 or `refused`, for a booking that stood.

**Cause.** Earlier files were tried only for dated commands.

**Fix.** If the number is in use under another meaning, the desk asks again with each meaning of the last 30 s. Those tries cannot be obeyed.

**Test.** The cases `undated_retry_is_misread_after_a_rename` and `undated_retry_after_a_new_file_is_an_error`.

**Cost.** For 30 s, a new numbered command with a name that has gone is refused by the routers, and uses up its number.
