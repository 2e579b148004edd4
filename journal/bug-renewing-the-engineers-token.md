# Renewing the engineer's token destroys it

Found by the test of upkeep. The printed renewal emptied `engineer.token`, and left the old token in force. One from before 4.0.0 never expired.

**Cause.** The shell empties the file before `token add` refuses a second token. And to give a token an end counted as an edit, which withdraws it.

**Fix.** `token add engineer` replaces the old token when its output is that file. A token with no end may be given one, which wins in every merge. The upgrade's `framelock secrets` gives it 30 days.

**Test.** `renewing_the_engineers_token_destroys_it`, which no longer needs an old program, and `TokenFiles.AnEngineersToken*`.

**Cost.** A script that uses the old token stops 30 days after the upgrade. From a folder where no node runs the end reaches no desk, and the command says so.
A desk cannot do it by itself, since it cannot tell that token from one that was meant to last.
