"""switching.md: "a dated command means the names of its press. A desk that was away at the time answers `unknown`". A desk is down while a file swaps two cameras' names. A client books
one by its new name, and repeats that until its desk is back. Meanwhile a second file changes that desk's workers. The desk takes that one and restarts by itself. It now recalls the file that it had
before the swap, as if that had held until the second, and acknowledges the other camera.
--plain makes the second file one that needs no restart. --rolling also restarts the routers in turn, which would otherwise refuse the old name. --control applies no second file."""
import contextlib
import http.client
import json
import signal
import sys
import time

from connect_rig import applied
from feeds_rig import CONTROL, Show
from rig import API, HOST, at, connect, expect, finish, wait_for
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text

PLAIN = "--plain" in sys.argv


def text(names, **more):
    hub = hub_keys()
    hub["desk"] = [hub["desk"], place(1, name="desk2", listen=at(API + 1), **more)]
    cameras = [{"name": name, "id": id} for name, id in zip(names, "abcd")]
    return whole_text([venue_keys(cameras)], [hub], [{"name": "out", "initial": "v/a"}])


def second_desk(path, body=None):
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPConnection(HOST, API + 1)) as link:
        link.sock = connect(API + 1)
        link.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + show.token})
        return json.load(link.getresponse())
    return {}


def start():
    show.nodes["h/desk2"] = show.spawn([show.binary, "desk", "show.toml", "h/desk2"], "desk2.log", home)


with Show(text("abc")) as show:
    home = show.own_folder("h/desk2")
    start()
    show.bring_up("v", *HUB)
    time.sleep(3)
    show.end("h/desk2", by=signal.SIGTERM)
    applied(show, text("acb"))
    time.sleep(3)
    now = show.api("/v1/clock")["frame"]
    take = {"changes": {"p/out": ["v/b"]}, "frame": now + 5000, "sender": "rundown", "sequence": 1, "pressed_frame": now, "patience_ms": 60000}
    if not CONTROL:
        applied(show, text("acbd")) if PLAIN else applied(show, text("acb", workers=3), "--restart")
    time.sleep(2)
    for router in HUB[:3] if "--rolling" in sys.argv else []:
        show.end(router, by=signal.SIGTERM)
        show.start(router)
        time.sleep(4)
    start()
    time.sleep(8)
    wait_for(lambda: second_desk("/v1/takes", take).get("result") in ("ack", "refused"), 5)
    answer = second_desk("/v1/takes", take)
    time.sleep(0.5)
    booked = [booking["cameras"] for booking in show.output()["bookings"]]
    print("the desk restarted by itself:", "restarts by itself" in show.read("desk2.log"))
    expect("v/b booked, or nothing", f"{answer}, and {booked} booked", booked in ([["v/b"]], []) and "result" in answer)
finish()
