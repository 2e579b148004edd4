# A reused number is `unknown` after any new file

**Found by** the test of the fixes, in its record under load. It is a regression, from [the mend of swapped names](bug-away-desk-reads-by-old-names.md).

**How it shows.** Another command under a number that is in use gets `unknown` where it got `refused`, if a file has been applied since its press. It is not obeyed.

**Cause.** Routers doubt every command of an older version, since another desk may have read its first try by other names.

**Why it stayed open.** To doubt only after a renaming, routers would need the old names, which they forget at a restart. No fix was built. The mend stays, since `refused` of a take that had aired was worse.

**Test.** The case `reused_number_is_unknown_as_a_file_arrives`, which now comes out right: [a retry is known by its words](names-travel-in-the-version.md).
