# A new production on new routers waited for an order

**Found by** the test of the store fixes. A spare router had once left the show. A production that was added later, on new routers of that machine, raised `start_needs_order`.

**Cause.** `note_store_moves` asked only whether a store that was left had a `schedule.db`.

**Fix.** It reads a copy of that file, and marks only the productions that it knows. It marks all if the file cannot be read, or has a schedule under a key that the show lacks.

**Test.** `Moves.AStoreThatWasLeft*`.

**Cost.** A router's first start on a store copies and reads each store that was left on its machine.
