"""followers.md: "If you take `follows` away, it keeps them as its own". After that, an operator cancels a booking on the former follower. The programme's booking goes too.
--control books the two outputs each on its own."""
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, give_up


def text(**follower):
    return text_of([{"name": "p", "output": [{"name": "main"}, {"name": "clean", **follower}]}])


with Cluster(text() if CONTROL else text(follows="main")) as show:
    frame = show.clock()["frame"] + 20000
    for output in ("p/main", "p/clean")[:1 + CONTROL]:
        show.acked("/v1/takes", {"changes": {output: ["v/cam2"]}, "frame": frame})
    if not CONTROL and (done := show.apply(text()))[0]:
        give_up(done[1])
    time.sleep(2)
    show.acked("/v1/cancels", {"output": "p/clean", "frame": frame}, who="ben")
    time.sleep(0.5)
    bookings = {name: len(output["bookings"]) for name, output in show.outputs().items()}
    expect("p/main keeps its booking", bookings, bookings == {"p/main": 1, "p/clean": 0})
finish()
