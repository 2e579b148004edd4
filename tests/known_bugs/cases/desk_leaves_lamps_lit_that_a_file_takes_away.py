"""panels.md: a lamp is red until its camera's last frame has left. A file takes a listener out of a desk's `tally`. The desk never puts its lamps out, so
one stays red and one green, whatever is cut. --control has a gateway work the lamps, which does put them out."""
import time

from connect_rig import applied
from connectors_rig import CONTROL, Lamps
from feeds_rig import Show
from rig import TALLY, at, expect, finish, wait_for
from sound_rig import control
from twins_rig import HUB, hub_keys, venue_keys, whole_text


def text(port):
    tally = {"tally": [{"to": at(port)}]}
    return whole_text([venue_keys(3, **(tally if CONTROL else {}))], [hub_keys(**({} if CONTROL else tally))],
                      [{"name": "out", "initial": "v/cam1", "on_air": True}])


with Show(text(TALLY)) as show, Lamps() as lamps:
    show.bring_up("v", *HUB)
    control("v/cam1 is red", "", wait_for(lambda: lamps.now().get(0) == "red", 10))
    show.api("/v1/previews", {"changes": {"p/out": ["v/cam2"]}})
    time.sleep(2)
    applied(show, text(TALLY + 1))
    time.sleep(1)
    control("a take of v/cam3", "", show.take("p/out", "v/cam3").get("result") == "ack")
    time.sleep(3)
    expect("v/cam1 is not red", lamps.now(), lamps.now()[0] != "red")
finish()
