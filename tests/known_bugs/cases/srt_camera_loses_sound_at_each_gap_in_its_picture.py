"""When an SRT camera's picture stops, "the sound goes on". Its encoder leaves out 8 pictures in each second, and keeps its timestamps
true, as on a thin line. Its sound is whole, yet a fifth of it airs as silence.

With --once a single second of pictures is left out, and the sound breaks as they return. With --control none is.
"""
import sys

import feeds_rig
from feeds_rig import CONTROL, air, encode, timed
from rig import expect, finish, give_up


class Heard(feeds_rig.Aired):
    def __init__(self, pictures, sound):
        super().__init__(pictures, sound)
        self.marks = "".join("." if any(packet[2]) else "_" for packet in sound.packets[:]).strip("_")[2000:-1000]


feeds_rig.Aired = Heard
ONCE = "--once" in sys.argv
GAPS = ["-vf", r"select=not(between(n\,175\,199))" if ONCE else r"select=not(between(mod(n\,25)\,10\,17))", "-fps_mode", "passthrough"]
aired, standing, _ = air(timed(encode(0, 15, words=[] if CONTROL else GAPS)))
if len(aired.marks) < 5000:
    give_up("its sound did not air")
print(aired.tell(range(15)), list(standing), sep="\n")
expect("its sound goes on", f"{aired.marks.count('_')} of {len(aired.marks)} ms are silent", aired.marks.count("_") < (100 if ONCE else 400))
finish()
