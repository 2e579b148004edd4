"""Cuts are made at 25 frames a second, and `fps` goes to 50. p is then forced off its dead hub, which has the only log.

A search by `from` and `to` for those cuts gets 200 and no rows, since the desk reads `to` at the present rate when it looks
for doubts. --control keeps the rate, and gets 503."""
import time

from record_rig import CONTROL, expect, finish, routers
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"fps": 25, "nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production("p", A)],
        "top": {"catalogue": {"routers": B}}}
with Tools(show) as plant:
    plant.found(*show["nodes"])
    first, last = plant.cut("p/o", "v/cam2"), plant.cut("p/o", "v/cam3")
    time.sleep(3)
    show["fps"] = 25 if CONTROL else 50
    plant.must_change("--restart"), time.sleep(4), plant.be_live(), plant.end(*A), time.sleep(3)
    show["productions"][0]["routers"] = B
    plant.must_change("--force"), plant.be_live(), time.sleep(3)
    status, answer = plant.call(f"/v1/as-run?from={first}&to={last}")
    expect("both cuts, or 503", (status, answer), status == 503 or len(answer["cuts"]) == 2)
finish()
