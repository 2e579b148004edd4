"""A leader's booking is made under 4.0.0. After the upgrade its followers' copies count as their own.

So a locked follower bars the leader's cancel, and a follower that gets another leader keeps the old one's booking.
docs/followers.md says otherwise of both. --control makes the booking under this release."""
import os
import signal
import time

import record_rig
from record_rig import CONTROL, expect, finish, give_up, routers
from tools_rig import Tools, production

NEW = record_rig.BINARY
if not CONTROL:
    record_rig.BINARY = os.environ.get("RELEASE_b50d400b") or give_up("RELEASE_b50d400b must name the program of 4.0.0")
show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a")],
        "productions": [production("p", routers("a"), ("one", "two", "moved", "locked"))]}
moved, locked = show["productions"][0]["output"][2:]
moved["follows"] = locked["follows"] = "one"
del moved["initial"], locked["initial"]
with Tools(show) as plant:
    bob = next(word for word in plant.must("token", "add", "bob", "--production", "*").split() if word.startswith("fl_"))
    plant.found(*show["nodes"])
    frame = plant.book("p/one", "v/cam2")
    plant.book("p/one", "v/cam3", 1000), plant.call("/v1/locks", {"output": "p/locked", "locked": True}, token=bob), time.sleep(1)
    plant.end(by=signal.SIGTERM)
    record_rig.BINARY = NEW
    plant.start(*show["nodes"]), plant.be_live(), time.sleep(2)
    answer = plant.call("/v1/cancels", {"output": "p/one", "frame": frame})[1]
    expect("the cancel is acknowledged", answer, answer["result"] == "ack")
    moved["follows"] = "two"
    plant.must_change(), time.sleep(2)
    expect("no booking of the old leader", booked := plant.state("p/moved")["booked"], not booked)
finish()
