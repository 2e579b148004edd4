# Routers that a file added again stopped at every start

**Found by** the test of the operator's tools.

**How it showed.** They were started with the new file before a forced move, and exited with status 2. The move failed.

**Cause.** A copy counted as new only if its mark named the survivor's newest version. An order raises that number with no new file, and a generated file has no mark.

**Fix.** The router's answer also names the version that brought its file, and the mark is compared with that. A copy with no mark is new if the machine has not had it before.

**Test.** `returning_routers_stop_unless_the_file_names_the_newest_version`, also with `--script`.

**Cost.** One more number in that answer. A removed node that is given another unmarked file which has it is taken to be returning.
