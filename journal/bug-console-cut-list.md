# The list of cuts had doubles, strangers and wrong dates

**Found by** the trial of the console in a browser. A cut had a line under each name of a renamed output. An answer came into another
production's list. After a new rate, earlier cuts were dated 2017.

**Cause.** Lines were known by name and frame number, dated by that number at today's rate, and added to whichever list was open.

**Fix.** The log gives `output_id`. Lines are known by that and by their command, and dated and ordered by the date that the desk gave. An
answer is listed only in its own production.

**Test.** The third to fifth of `tests/node/console-truth.test.js`.

**Cost.** None.
