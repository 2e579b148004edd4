# A name such as "7 Jan" was left for a spreadsheet to read as a date

**Found by** the test of the operator's tools.

**How it showed.** An operator named `7 Jan` had no apostrophe in the CSV.

**Cause.** Only cells of figures and signs counted as numbers or dates.

**Fix.** So do figures with the English name of a month, or with `am` or `pm`. Other languages' months are not known.

**Test.** `AsRunCsv.*`.

**Cost.** None.
