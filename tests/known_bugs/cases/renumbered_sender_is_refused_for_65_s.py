"""A client restarts and numbers from 1 again, 36 s after its last command. Its takes are refused as overtaken. --control goes on counting."""
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, give_up
with Cluster(text_of([{"name": "p", "outputs": 1, "carry": "all"}])) as show:
    take = lambda n, cam: show.api("/v1/takes", {"changes": {"p/out1": [cam]}, "sender": "panel", "sequence": n, "pressed_frame": show.clock()["frame"]})
    for n in (1, 2, 3, 50):
        if take(n, "v/cam2")["result"] != "ack": give_up("no ack")
    time.sleep(36)
    answer = take(51 if CONTROL else 1, "v/cam3")
    expect("ack", answer, answer["result"] == "ack")
finish()
