"""It says "changes only comments or layout", and takes every output away from its receiver.

Three hubs, and a production that leaves `hub` to its default. The engineer only puts the [[hub]] tables in another
order. Right: a/receiver still plays the outputs, or `apply` refuses, or --dry-run names the receiver or hub that
changes. --control swaps the second and third hubs.
"""
import time

from apply_rig import API, CONTROL, Show, expect, finish, hub, plain_show


def played_at():
    return sorted({name for output in s.api("/v1/show")["productions"][0]["outputs"] for name in output["playout_ms"]})


show = plain_show()
show["hub"] = [hub("paris", 1, 1), hub("london", 5, 1, API + 1), hub("rome", 9, 1, API + 2)]
with Show(show) as s:
    s.bring_up()
    s.acked("/v1/locks", {"output": "p/out1", "locked": True})
    before = played_at()
    show["hub"] = [show["hub"][n] for n in ((0, 2, 1) if CONTROL else (1, 0, 2))]
    _, foretold = s.apply(show, "--dry-run")
    status, said = s.apply(show)
    time.sleep(2)
    expect(f"the outputs stay at {before}, or --dry-run says that they move",
           f"they are at {played_at()}, and it said: {foretold.splitlines()[-1].strip()}",
           played_at() == before or "london" in foretold or "paris" in foretold)
finish()
