"""panels.md: `7B 00` says that a go's crosspoints were made. One go cuts a leader's picture to the second camera, and puts the first camera's sound on its follower. It is
answered 00, and the follower airs the second camera's sound. --control asks the same of the leader's own sound."""
import time

from connectors_rig import CONTROL
from rig import Panel, expect, finish
from sound_rig import STEREO, control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

OUTPUTS = [{"name": "main", "sound": {"format": STEREO}}, {"name": "clean", "follows": "main", "sound": {"format": STEREO}}]
TEXT = whole_text([venue_keys(2)], [hub_keys(**Panel.KEYS)], OUTPUTS).replace("[video]\n", "[video]\nsound_channels = 2\n")
DESTINATION = 0 if CONTROL else 1
with Nodes(TEXT) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    panel = Panel()
    panel.ask(0x78, 0, 0, 0, 1, 7)
    panel.ask(0x78, 1, 0, DESTINATION, 0, 7)
    told = [each.hex(" ") for each in panel.ask(0x79, 0, 7, seconds=2) if each != "ACK"]
    control("the go is answered 00", told, "7b 00 07" in told)
    output = show.api("/v1/outputs")["outputs"][DESTINATION]
    expect("v/cam2, with v/cam1's sound", f"{output['program']} {output['heard']}", output["heard"] == ["v/cam1/sound"])
finish()
