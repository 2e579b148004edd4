"""followers.md: "Cancelling a leader's booking calls it off on every follower". A file takes `follows` away, and the next puts it back.
The leader's booking is then cancelled by its frame, with an `ack`. The follower still cuts on that frame, alone.
--swap has one file exchange leader and follower. --control leaves `follows` as it is."""
import sys
import time

from record_rig import CONTROL, Air, Plant, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

SWAP = "--swap" in sys.argv and not CONTROL
nodes = ["v", *routers("a"), "a/receiver", "a/desk"]


def text(follower, cameras=4):
    made = production("p", routers("a"), (0, 1))
    if follower is not None:
        del made["output"][follower]["initial"]
        made["output"][follower]["follows"] = f"out{1 - follower}"
    return show_text(nodes, [made], cameras)


with Air() as air, Plant(text(1)) as plant:
    plant.found(*nodes)
    booked = plant.cut("p/out0", "v/cam1", frame=frame_now() + 15 * 50)
    for each in [text(0)] if SWAP else [text(1 if CONTROL else None, 5), text(1)]:
        plant.apply(each), time.sleep(1.5)
    if (answer := plant.call("/v1/cancels", {"output": "p/out1" if SWAP else "p/out0", "frame": booked})[1]).get("result") != "ack":
        give_up(answer)
    wait_for(lambda: frame_now() > booked + 75, 20)
    shown = [wait_for(lambda: air.showing(n), 5) for n in (0, 1)]
    expect("both stay on v/cam0", shown, shown == ["v/cam0"] * 2)
finish()
