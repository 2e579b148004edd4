"""Twin receivers with NMOS, and two outputs."""
import time

from connectors_rig import NOW, Nmos, nmos_keys
from feeds_rig import Show
from rig import BASE, HOST, MONITOR, at, camera_keys, give_up, output_keys, wait_for
from sound_rig import BLUE
from twins_rig import HUB, TWIN, hub_keys, venue_keys, whole_text

ADDRESSES = [BASE + port for port in (88, 90, 92, 94)]  # Ports that the show file gives to no stream.


def twins_text(ports=((MONITOR, MONITOR + 2), (MONITOR + 4, MONITOR + 6))):
    hub = hub_keys(twins=True)
    for number, receiver in enumerate(hub["receiver"]):
        receiver.update(nmos_keys(number))
    outputs = [output_keys(number, initial="v/cam0", rtp={"to": at(first), "from": HOST, "twin": {"to": at(second), "from": BLUE}})
               for number, (first, second) in enumerate(ports)]
    return whole_text([venue_keys([camera_keys()])], [hub], outputs)


class ByLabel(Nmos):
    """Takes a sender's label for its id, which is another at each twin."""

    def __init__(self, number):
        super().__init__("senders", number)
        if not wait_for(self.is_up, 5):
            give_up("NMOS did not come up")
        self.known = self.ids()

    def get(self, label, part):
        return super().get(self.known[label], part)

    def patch(self, label, body):
        return super().patch(self.known[label], body)


class Twins(Show):
    def __init__(self):
        super().__init__(twins_text())

    def up(self):
        """Gives a link to each twin, and the senders' labels."""
        self.own_folder(TWIN)
        self.bring_up("v", *HUB, TWIN)
        time.sleep(2)
        return ByLabel(0), ByLabel(1), ["p/out0", "p/out1"]


def after(seconds):
    return {"activation": {"mode": "activate_scheduled_relative", "requested_time": f"{seconds}:0"}}


def both_to(port, when=NOW):
    return {"transport_params": [{"destination_port": port}] * 2, **when}


def ports_of(node, sender):
    """Of each leg, or None for one that is off."""
    active = node.get(sender, "active")
    return [leg["destination_port"] if active["master_enable"] and leg["rtp_enabled"] else None for leg in active["transport_params"]]
