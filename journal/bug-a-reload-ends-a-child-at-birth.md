# A reload ended a node that was just being started

**Found by** the unit tests under ThreadSanitizer, now and then.

**How it showed.** `Child.OutlivesAReloadAtItsVeryStart` failed.

**Cause.** SIGHUP was blocked only inside the child, after the fork. As read, a signal that came between the two was not held.

**Fix.** The parent blocks it before the fork, so the child has it blocked from birth.

**Test.** `Child.OutlivesAReloadAtItsVeryStart`.

**Cost.** Nothing that was measured.
