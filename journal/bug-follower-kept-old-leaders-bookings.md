# A follower with a new leader aired the old one's bookings

**Found by** the test of the new rules for followers. After `follows` was changed on air, the follower aired its old leader's booking, missed the new leader's on that frame, and got another of the new leader's refused.

**Cause.** An output that stops following keeps its copies as its own bookings. `adopt_leaders` did the same for one that changed leaders.

**Fix.** It drops the copies first. A booking that named the follower too keeps only what it named, so a cut now records from the start which layers are its leader's.

**Tests.** `FollowerOfAnother.*`.

**Cost.** A copy that airs before the new file takes effect stays. Nobody has asked for the frames of the source that it replaces, as with a cancel that comes too late.
