# A reload called its own applied file refused

**Found by** the test of the fixes to `up` and `reload`.

**How it showed.** A router whose address had changed raised `show_refused`, and `reload` exited with 1.

**Cause.** It restarted for the new version before the answer came, and took no answer for a refusal.

**Fix.** With no answer, it looks at the version in force first.

**Test.** The case `reload_calls_an_applied_file_refused`.

**Cost.** Nothing that was measured.
