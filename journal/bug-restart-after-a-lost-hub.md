# With a hub lost, a second router's restart needs an order

**Found by** the test of clients' records. **Open:** no safe fix exists.

**How it shows.** A production has a router in each of three hubs. Hub c is lost with its desk. b/r1 restarts on its own disk, and outputs repeat until an order, though a/r1 and a/desk never stopped.

**Why it stays.** Take two histories that are alike until c/r1 and c/desk fall silent.

1. Hub c is dead. b/r1 is killed, and starts again on its own disk.
2. Hub c was only cut off. At the moment of that kill, hubs b and c are instead cut off from every other node, and reach each other. c/r1 and b/r1 vote, and acknowledge a take through c/desk.
   Then hub c dies, b/r1's disk is put back to that moment, and b/r1 starts and reaches hub a again.

Every node that runs has the same disk and has had the same messages in both. So a rule that starts in the first starts in the second, where it loses an acknowledged take to one rolled-back disk,
which [step 12](../docs/internals/schedule-safety.md) rules out. Only the length of b/r1's absence could tell them apart. An answer takes a few tens of milliseconds, and a restart takes longer.

A mark of an orderly stop does not help, since a snapshot can have one. With every desk silent the routers do take this risk, because nobody could give an order. Here a/desk can.

**Test.** `restart_after_a_lost_hub_stays_dark`, which is expected to fail.
