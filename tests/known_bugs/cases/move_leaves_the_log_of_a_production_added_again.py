"""q ran in hub a, and has left the show. One file moves the show to hub b, and adds q again there.

No seat waits for q's log: the catalogue's since q is no past production now, and q's own since they begin in b. So
`seat` names only b's routers, a's are removed as docs/moves.md allows, and q's cuts are lost. --control does not add q."""
import signal
import time

from record_rig import CONTROL, Commands, expect, finish, give_up, routers, say, wait_for
from tools_rig import Tools, production

A, B, OUTPUTS = routers("a"), routers("b"), [f"o{n}" for n in range(64)]
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "top": {"catalogue": {"routers": A}},
        "productions": [production("p", A), production("q", A, OUTPUTS)]}
with Tools(show) as plant:
    plant.found(*show["nodes"])
    desk = Commands(plant)
    while sum(answer.get("result") == "ack" for answer in list(desk.answers.values())) < 2000 and desk.sent < 5500:
        desk.send("take", changes={"q/" + name: [f"v/cam{desk.sent % 2 + 1}"] for name in OUTPUTS}, patience_ms=10000), time.sleep(0.022)
    wait_for(lambda: len(desk.answers) == desk.sent, 15), time.sleep(4)
    show["productions"].pop(), plant.must_change(), time.sleep(4)
    status, before = plant.export()
    if status or len(before) < 100_000:
        give_up(f"the log has {len(before)} rows")
    show["productions"] = [production("p", B)] + [production("q", B)] * (not CONTROL)
    show["top"]["catalogue"]["routers"] = B
    say("the move begins"), plant.must_change(), plant.wait_until_off(A, 100), say(plant.seats())
    plant.end(*A, by=signal.SIGTERM)
    show["nodes"] = [name for name in show["nodes"] if name not in A]
    plant.must_change(), time.sleep(5)
    status, after = plant.export()
    expect(f"{len(before)} rows or more", f"{len(after)}, with exit status {status}", len(after) >= len(before))
finish()
