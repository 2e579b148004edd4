"""switching.md: "If a new show file swaps two names, a dated command means the names of its press". One of two desks is down while a file swaps two
cameras' names. Seconds later a client books one by its new name, and repeats that until its desk is back. The desk reads it by the old file, since it
dates the swap from when it fetched the new one. It answers `ack`, and the other camera is booked.

--pause only pauses the desk. --retry pauses it, and has the first desk acknowledge the command: the retry is `refused`. --before presses before the swap, at
a desk that restarts after it. --control brings the desk back before the press."""
import contextlib
import http.client
import json
import signal
import sys
import time

from connect_rig import applied
from feeds_rig import CONTROL, Show
from rig import API, HOST, at, connect, expect, finish, give_up, wait_for
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text

RETRY, BEFORE = "--retry" in sys.argv, "--before" in sys.argv
PAUSE = RETRY or "--pause" in sys.argv


def text(names):
    hub = hub_keys()
    hub["desk"] = [hub["desk"], place(1, name="desk2", listen=at(API + 1))]
    cameras = [{"name": name, "id": id} for name, id in zip(names, "abc")]
    return whole_text([venue_keys(cameras)], [hub], [{"name": "out", "initial": "v/a"}])


def second_desk(path, body=None):
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(HOST, API + 1)) as link:
        link.sock = connect(API + 1)
        link.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + show.token})
        return json.load(link.getresponse())
    return {}


def start():
    show.nodes["h/desk2"] = show.spawn([show.binary, "desk", "show.toml", "h/desk2"], "desk2.log", home)


def bring_back():
    show.send(signal.SIGCONT, "h/desk2") if PAUSE else start()
    time.sleep(4)


def press():
    now = show.api("/v1/clock")["frame"]
    return {"changes": {"p/out": ["v/b"]}, "frame": now + 5000, "sender": "rundown", "sequence": 1, "pressed_frame": now, "patience_ms": 60000}


with Show(text("abc")) as show:
    home = show.own_folder("h/desk2")
    start()
    show.bring_up("v", *HUB)
    time.sleep(3)
    take = press()
    if not BEFORE:
        show.send(signal.SIGSTOP, "h/desk2") if PAUSE else show.end("h/desk2", by=signal.SIGTERM)
    applied(show, text("acb"))
    time.sleep(2)
    if BEFORE:
        if not CONTROL:
            show.end("h/desk2", by=signal.SIGTERM)
            bring_back()
    elif CONTROL:
        bring_back()
        take = press()
    else:
        take = press()
        if RETRY and show.api("/v1/takes", take).get("result") != "ack":
            give_up("the first try was not acknowledged")
        bring_back()
    wait_for(lambda: second_desk("/v1/takes", take).get("result") in ("ack", "refused"), 8)
    answer = second_desk("/v1/takes", take)
    time.sleep(0.5)
    meant, booked = ["v/c" if BEFORE else "v/b"], [booking["cameras"] for booking in show.output()["bookings"]]
    expect(f"ack with {meant} booked, as it is now named, or else unknown", f"{answer}, and {booked} booked",
           (answer.get("result"), booked) in (("ack", [meant]), ("unknown", [meant]), ("unknown", [])))
finish()
