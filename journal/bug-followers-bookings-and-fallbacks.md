# Three mistakes about followers

**Found by** the test of clients' records.

**How it showed.** A take of one layer cut a follower's other layer to the dead camera that its leader had fallen back from. A cancel on a former follower took the leader's booking. After the upgrade a follower aired its old leader's booking.

**Cause.** A follower borrowed what an operator had chosen, and not what the leader showed. A copy that it kept still passed for part of a salvo. 4.0.0 marked no copies, and its schedules know no leaders.

**Fix.** It borrows what the leader shows, and again after a fallback. A kept copy names its output. Routers tell an upgraded schedule its leaders, and cuts that equal the leader's become copies.

**Test.** `follower_is_cut_to_a_dead_camera`, `cancel_on_a_former_follower_cancels_the_leader`, `upgraded_follower_airs_its_old_leaders_booking`, `Follower.GetsItsLeadersFallback*`, `FollowerOfAnOlderRelease.*`.

**Cost.** Nothing that was measured.

**A regression.** The test of the fixes took `follows` away and put it back. The copy stayed apart, and aired after the leader's was cancelled. The two are now joined again: `follower_that_rejoins_airs_a_cancelled_booking`.
