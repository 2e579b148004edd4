"""An SRT camera is made into the show's format. HD that does not state its colour, as ffmpeg and many encoders send it, is BT.709
to any player. The gateway takes it for BT.601 and converts it, so a BT.709 camera airs with shifted colours.

The picture is the green of 75% bars. With --control the stream has the same samples, and says that they are BT.709.
"""
import collections
import time

from feeds_rig import CONTROL, SRT_PORT, alarms, srt_show
from rig import MONITOR, at, expect, finish, give_up, wait_for
from twins_rig import HUB, Nodes, Tap

GREEN = 63, 133, 52  # Cb, Y and Cr.
with Nodes(srt_show("raw 128x72 4:2:2 8-bit bt709")) as show, Tap(MONITOR) as pictures:
    show.bring_up("v", *HUB)
    wait_for(lambda: "srt_no_call v/cam0" in alarms(show), 20)
    show.spawn([*"ffmpeg -v error -re -t 30 -f lavfi -i".split(), "color=s=1280x720:r=10,lutyuv=u={}:y={}:v={}".format(*GREEN),
                *"-c:v libx264 -preset ultrafast -tune zerolatency -g 10 -qp 5".split(),
                *"-colorspace bt709 -color_primaries bt709 -color_trc bt709".split() * CONTROL, "-f", "mpegts", f"srt://{at(SRT_PORT)}"], "far.log")
    time.sleep(10)
    seen = collections.Counter(tuple(packet[-128:-125]) for _, packet in pictures.packets[:] if packet[1] & 0x80 and not packet[0] & 0x10)
if not seen:
    give_up("the camera did not air")
aired = seen.most_common(1)[0][0]
expect(f"Cb, Y and Cr air as they were sent, {GREEN}", aired, all(abs(one - other) <= 3 for one, other in zip(aired, GREEN)))
finish()
