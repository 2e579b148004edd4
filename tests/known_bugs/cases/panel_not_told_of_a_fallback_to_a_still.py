"""A camera dies, and its output falls back to colour bars. A panel shows that output's source, and then asks for it.

panels.md: cuts from elsewhere reach every panel as 04, an interrogate gets 03, and a refused connect gets 03.
Any source number but the dead camera's will do. --control falls back to another camera.
"""
import json

from connectors_rig import CONTROL, command
from rig import Camera, Monitor, Panel, camera_keys, expect, finish, give_up, output_keys, wait_for
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

output = output_keys(fallback=["v/cam1" if CONTROL else "bars"], fallback_after_ms=500)
text = whole_text([venue_keys([camera_keys(0), camera_keys(1)])], [hub_keys(**Panel.KEYS)], [output])


def sources(replies, kind):
    return [(reply[2] & 7) * 128 + reply[4] for reply in replies if reply[0] == kind] + \
           [reply[5] << 8 | reply[6] for reply in replies if reply[0] == kind | 0x80]


with Nodes(text) as show, Monitor() as monitor, Camera(0) as camera, Camera(1, tag=2):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    panel = Panel()
    control("an interrogate", replies := panel.ask(1, 0, 0, 0), sources(replies, 3) == [0])
    camera.paused = True
    if not wait_for(lambda: "v/cam0" not in json.dumps(show.output()["program"]), 20):
        give_up("there was no fallback")
    print("the API says:", show.output()["program"])
    told = sources(panel.replies(2), 4)
    expect("the panel is told that source 0 is off air", f"04 with {told}", told and told[-1] != 0)
    replies = panel.ask(1, 0, 0, 0, seconds=2)
    expect("an interrogate is answered", replies, sources(replies, 3) not in ([], [0]))
    replies = panel.ask(0x15, 0, seconds=2)
    expect("a dump is answered", replies, len(replies) > 1)
    command(show, "lock", "p/out0")
    panel.replies(0.5)
    replies = panel.ask(2, 0, 0, 0, 0, seconds=2)
    expect("a connect that a lock refuses is answered with 03", replies, sources(replies, 3) not in ([], [0]))
finish()
