"""panels.md: a connect gets `04` once it is made. A panel connects a locked leader's picture to the second camera, and at once its follower's sound to the
same. The first is refused. The second is answered 04, yet the follower keeps the first camera's sound. --control sends only the second."""
import time

from connectors_rig import CONTROL, command
from rig import Panel, expect, finish
from sound_rig import STEREO, control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

OUTPUTS = [{"name": "main", "sound": {"format": STEREO}}, {"name": "clean", "follows": "main", "sound": {"format": STEREO}}]
TEXT = whole_text([venue_keys(2)], [hub_keys(**Panel.KEYS)], OUTPUTS).replace("[video]\n", "[video]\nsound_channels = 2\n")
with Nodes(TEXT) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    command(show, "lock", "p/main")
    panel = Panel()
    if not CONTROL:
        panel.ask(0x02, 0, 0, 0, 1, seconds=0)
    told = [each.hex(" ") for each in panel.ask(0x02, 1, 0, 1, 1, seconds=2) if each != "ACK"]
    time.sleep(1)
    output = show.api("/v1/outputs")["outputs"][1]
    control("the picture stays", output["program"], output["program"] == ["v/cam1"])
    expect("p/clean has v/cam2's sound", f"{output['heard']}, and the panel is told {told}", output["heard"] == ["v/cam2/sound"])
finish()
