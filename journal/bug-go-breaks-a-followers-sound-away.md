# A panel's go broke a follower's sound away

**Found by** the check of the record.

**How it showed.** The follower kept the old camera's sound through later cuts.

**Cause.** The desk looked only at the follower's own picture.

**Fix.** It looks at where the leader's is going too.

**Test.** The case `panels_go_breaks_a_followers_sound_away`.

**Cost.** Nothing that was measured.
