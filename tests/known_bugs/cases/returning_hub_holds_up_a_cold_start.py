"""Hub h loses power, and its production is moved to hub g. Then g loses power, and h, which has the new file, is back first.

g should start by itself on its last take. --control brings g back first.
"""
import signal
import time

from connectors_rig import CONTROL, text_of
from operator_rig import Plant, place
from rig import API, at, expect, finish, wait_for

H, G = ([f"{hub}/r{number}" for number in (1, 2, 3)] for hub in "hg")
OTHERS = ["v", "g/receiver", "g/desk"]


def running_in(hub: str) -> str:
    hubs = [{"name": "h", "router": [place(1), place(2), place(3)]},
            {"name": "g", "router": [place(4), place(5), place(6)], "receiver": place(7), "desk": place(8, listen=at(API))}]
    production = {"name": "p", "hub": hub, "routers": H if hub == "h" else G, "deliver": ["g/receiver"], "carry": "all",
                  "output": [{"name": "o", "initial": "v/cam1"}]}
    return text_of([{"name": "v", **place(0), "cameras": 4}], hubs, [production])


with Plant(running_in("h")) as show:
    show.start(*H, *G, *OTHERS)
    show.wait_live()
    show.take("p/o", "v/cam2")
    show.stop(*H, how=signal.SIGKILL)
    show.stop()
    show.write(running_in("g"))
    show.start(*G, *OTHERS)
    if not wait_for(show.is_live, 8):
        show.run("start", "p")
    show.wait_live()
    show.take("p/o", "v/cam3")
    show.stop(*G, how=signal.SIGKILL)
    first, second = (G, H) if CONTROL else (H, G)
    show.start(*first)
    time.sleep(6)
    show.start(*second)
    time.sleep(10)
    got = (show.is_live(), show.state("p/o")["program"])
    expect("it is on air on v/cam3", (got, show.kinds()), got == (True, ["v/cam3"]))
finish()
