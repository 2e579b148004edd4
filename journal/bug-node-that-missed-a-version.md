# A node that missed a version never heard of it

**Found by** the tests of seats and of changing a show.

**How it showed.** A gateway that was off during a move, or as every router's ports moved, never returned. A receiver that missed its own removal went on sending a frozen picture.

**Cause.** Versions travelled only over the links of the last version.

**Fix.** A node that hears no router asks without a link, at every router that its version or its copy names. That includes a block's first port, which never moves. A version lists the nodes that have been removed, so a router can tell one so under its own key, and give it no file. This replaces the search that only a node with no version made.

**Test.** `node_that_was_off_during_a_move_never_returns`, `removed_receiver_goes_on_sending`, and `deploying` with `ports_move_*`, `hub_moves_*` and `removed_nodes_stop`.

**Cost.** Each router sends each other one a packet every 5 s, since routers that were removed together still hear each other. A node that knows no address that is still in use needs the new file, or `join`.

**A bug of this mend,** found by the test of the fixes. A router that was started ahead of the file that adds it again was told to stop. It now waits: `returning_router_stops_before_its_file_is_applied`.
