"""An SRT camera airs "with sound in step". Its encoder sends AAC in LATM, as DVB's do. None of that sound airs.

With --midway the call misses the stream's start. With --control the AAC is in ADTS.
"""
import sys

from feeds_rig import CONTROL, air, encode, timed
from rig import expect, finish

stream = timed(encode(0, 15, words=[] if CONTROL else ["-mpegts_flags", "latm"]))
aired, standing, _ = air([each for each in stream if each[0] > 0.25 or "--midway" not in sys.argv])
print(aired.tell(range(15)), standing, sep="\n")
expect("its beeps are in step", aired.in_step(range(4, 14)), len(aired.in_step(range(4, 14))) >= 8)
finish()
