"""A locked sound input is connected by the SDP file of a spare source, whose a=mediaclk:direct is not 0. The control system then puts
it back where the show file has it, by transport_params of "auto".

The show file's own microphone should be heard again (docs/nmos.md: "auto" is what the file has). --control's spare has direct=0.
"""
import time

from connectors_rig import CONTROL, NOW, Nmos, nmos_keys
from rig import Camera, HOST, camera_keys, expect, finish, output_keys
from sound_rig import Ear, Microphone, SOUND_IN, control, exactly, level_keys, listen, noise, sound_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

OFFSET = 0 if CONTROL else 963214424
sdp = "\r\n".join(["v=0", f"o=- 1 1 IN IP4 {HOST}", "s=spare", "t=0 0", f"m=audio {SOUND_IN + 4} RTP/AVP 97", f"c=IN IP4 {HOST}",
                   "a=rtpmap:97 L24/48000/2", "a=ptime:1", f"a=mediaclk:direct={OFFSET}", ""])
text = whole_text([venue_keys([camera_keys(sound=sound_keys())], **nmos_keys())], [hub_keys()], [output_keys(sound=level_keys())], delay_ms=400)
with Nodes(text) as show, Camera(), Microphone(samples=192), Ear() as show.ear:
    show.bring_up("v", *HUB)
    time.sleep(2)
    heard, _ = listen(show, 2, exactly(noise()))
    control("the file's microphone", heard, heard.right > 1000)
    node = Nmos("receivers")
    id = node.ids()["v/cam0/sound"]
    node.must(id, {"transport_file": {"type": "application/sdp", "data": sdp}, **NOW})
    time.sleep(1)
    node.must(id, {"transport_params": [{"destination_port": "auto", "interface_ip": "auto"}], **NOW})
    time.sleep(2)
    heard, alarms = listen(show, 3, exactly(noise()))
    expect("it is heard again", f"{heard}; {alarms}", heard.right > 1500)
finish()
