"""switching.md: "a sender may start from 1 again after a longer pause", and a booking "stands until it happens or is cancelled". A program books a cut,
and 32 s later, counting from 1 again, books another on another output. It cancels the second by the name in its answer. Both are gone.
A refusal is right, if its advice works. --control counts on."""
import time

from feeds_rig import CONTROL, Show
from rig import expect, finish
from sound_rig import control
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def send(path, sequence, **body):
    answer = show.api(path, {**body, "sender": "rundown", "sequence": sequence, "pressed_frame": show.api("/v1/clock")["frame"]})
    control(path, answer, answer.get("result") == "ack" or not CONTROL and "cancel by frame" in answer.get("reason", ""))
    return answer


with Show(whole_text([venue_keys(3)], [hub_keys()], [{"name": "a"}, {"name": "b"}])) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    now, number = show.api("/v1/clock")["frame"], 2 if CONTROL else 1
    send("/v1/takes", 1, changes={"p/a": ["v/cam2"]}, frame=now + 50000)
    time.sleep(32)
    second = send("/v1/takes", number, changes={"p/b": ["v/cam3"]}, frame=now + 90000)
    cancel = send("/v1/cancels", number + 1, production="p", booking={key: second[key] for key in ("sender", "sequence")})
    if cancel["result"] != "ack":
        send("/v1/cancels", number + 2, output="p/b", frame=second["frame"])
    time.sleep(0.5)
    bookings = {output["name"]: len(output["bookings"]) for output in show.api("/v1/outputs")["outputs"]}
    expect("p/a keeps its booking", bookings, bookings == {"p/a": 1, "p/b": 0})
finish()
