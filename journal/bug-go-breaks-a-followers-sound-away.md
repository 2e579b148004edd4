# A panel's go broke a follower's sound away

**Found by** the check of the record.

**How it showed.** The follower kept the old camera's sound through later cuts.

**Cause.** The desk looked only at the follower's own picture.

**Fix.** It looks at where the same go sends the leader's. It does not trust an earlier connect of the leader, which may be refused (`followers_sound_goes_by_a_refused_connect`).

**Test.** The case `panels_go_breaks_a_followers_sound_away`.

**Cost.** Nothing that was measured.
