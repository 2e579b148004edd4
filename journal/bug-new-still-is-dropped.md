# `apply` dropped a new still without a word

**Found by** the test of changing a show.

**How it showed.** A picture was too large, or its path was mistyped. `apply` succeeded, and the old one stayed. It also took names that `check` refuses.

**Cause.** Any still that could not be read kept its old picture, for the sake of a second engineer who lacks the file.

**Fix.** It is kept only if the path is unchanged and the file is absent. Otherwise the file is refused, as is a new still with a bad name.

**Test.** `new_still_is_dropped_without_a_word`, `apply_takes_a_still_with_a_bad_name`.

**Cost.** Nothing that was measured.
