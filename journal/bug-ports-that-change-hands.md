# A node stays down when ports change hands

Found by the test of upkeep. A node whose new ports another node was giving up in the same version exited with 2, and stayed down.

**Cause.** Only a restart's UDP ports were taken for a passing fault, and only for one try.

**Fix.** Past version 1, a node waits 10 s for any port that is in use. If it was restarting, it then exits with 1, so that it is started once more. At first one that followed a crash did so too, but a second `up` looks like that, and never gave up (`second_up_never_gives_up`).

**Test.** `up_strands_a_new_node` and `moved_metrics_port_ends_a_node_for_good`.

**Cost.** A start on a port that is taken for good is logged at once, but fails 10 s later.
