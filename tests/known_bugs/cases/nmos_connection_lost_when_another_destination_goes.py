"""An output has two destinations: a monitor, and then playout, which a control system has moved by IS-05. The engineer takes
the monitor out of the show file, and reloads.

hand-off.md: a reload removes an entry with no effect on the others. nmos.md: a connection outlasts a reload, and a
stream keeps its id. --control has the monitor second in the list.
"""
from connectors_rig import CONTROL, Nmos, count_in, nmos_keys, reload_all, to_port
from rig import Camera, MONITOR, Monitor, at, camera_keys, expect, finish, output_keys
from twins_rig import HUB, Nodes, Tap, hub_keys, venue_keys, whole_text

MONITOR_ENTRY, PLAYOUT_ENTRY, CONNECTED = {"to": at(MONITOR + 4)}, {"to": at(MONITOR + 2)}, MONITOR


def text(entries):
    hub = hub_keys()
    hub["receiver"][0].update(nmos_keys())
    return whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=entries)])


before = [PLAYOUT_ENTRY, MONITOR_ENTRY] if CONTROL else [MONITOR_ENTRY, PLAYOUT_ENTRY]
with Nodes(text(before)) as show, Monitor() as playout, Tap(MONITOR + 2) as old_place, Camera():
    show.bring_up("v", *HUB)
    receiver = Nmos("senders")
    id = next(id for id in receiver.ids().values()
              if receiver.get(id, "active")["transport_params"][0]["destination_port"] == MONITOR + 2)
    receiver.must(id, to_port(CONNECTED))
    playout.wait_on_air()
    reload_all(show, text([PLAYOUT_ENTRY]))
    playout.seen()
    strays = count_in(old_place, 3)
    seen = playout.seen()
    print("alarms:", show.alarms())
    expect("playout still gets the output", seen, seen.clean(3, 25))
    expect("nothing goes to the address that the stream was moved from", f"{strays} packets", not strays)
    expect(f"the sender keeps its id, {id}", receiver.ids(), id in receiver.ids().values())
finish()
