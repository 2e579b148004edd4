# Reordered hubs moved every output

**Found by** the test of changing a show.

**How it showed.** `apply` said "changes only comments or layout".

**Cause.** A production's default home was the first hub, worked out afresh.

**Fix.** A version pins it. For a version of 4.0.0 it is read from the file in force. "Only comments" now needs two shows with one digest.

**Test.** `reordered_hubs_pass_for_layout`.

**Cost.** The first apply after the upgrade makes a version, even of an unchanged file.
