"""Hub h loses power, and its production is moved to hub g. Then g loses power, and h, which knows nothing of that, is back first.

g should start by itself on its last take. --control brings g back first.
With --log, g is only paused while h returns, and the log should end with that take. --control then leaves out the pause.
"""
import signal
import sys
import time

from connectors_rig import CONTROL, text_of
from operator_rig import Plant, place
from rig import API, at, expect, finish

H, G = ([f"{hub}/r{number}" for number in (1, 2, 3)] for hub in "hg")
OTHERS = ["v", "g/receiver", "g/desk"]


def running_in(hub: str) -> str:
    hubs = [{"name": "h", "router": [place(1), place(2), place(3)]},
            {"name": "g", "router": [place(4), place(5), place(6)], "receiver": place(7), "desk": place(8, listen=at(API))}]
    production = {"name": "p", "hub": hub, "routers": H if hub == "h" else G, "deliver": ["g/receiver"], "carry": "all",
                  "output": [{"name": "o", "initial": "v/cam1"}]}
    return text_of([{"name": "v", **place(0), "cameras": 4}], hubs, [production])


def return_while_g_is_paused(show: Plant) -> None:
    for name in () if CONTROL else G:
        show.nodes[name].send_signal(signal.SIGSTOP)
    show.start(*H)
    time.sleep(6)
    for name in G:
        show.nodes[name].send_signal(signal.SIGCONT)
    time.sleep(10)
    log = show.api("/v1/as-run?output=p/o")
    expect("the log ends with v/cam3", log, [cut["cameras"] for cut in log.get("cuts", [])][-1:] == [["v/cam3"]])


def return_while_g_is_off(show: Plant) -> None:
    show.stop(*G, how=signal.SIGKILL)
    first, second = (G, H) if CONTROL else (H, G)
    show.start(*first)
    time.sleep(6)
    show.start(*second)
    time.sleep(10)
    got = (show.is_live(), show.state("p/o")["program"])
    expect("it is on air on v/cam3", (got, show.kinds()), got == (True, ["v/cam3"]))


with Plant(running_in("h")) as show:
    show.start(*H, *G, *OTHERS)
    show.wait_live()
    show.take("p/o", "v/cam2")
    show.stop(*H, how=signal.SIGKILL)
    show.write(running_in("g"))
    status, words = show.run("apply", "show.toml")
    expect("apply says what an order would lose, and gives none", words,
           status == 1 and "loses the cameras, bookings and locks" in words and not show.is_live())
    status, words = show.run("apply", "show.toml", "--force")
    expect("one order starts the catalogue and the production", words, status == 0 and "p is live" in words)
    show.wait_live()
    show.take("p/o", "v/cam3")
    if "--log" in sys.argv:
        return_while_g_is_paused(show)
    else:
        return_while_g_is_off(show)
finish()
