"""An SRT camera airs "with sound in step". Its encoder sends AAC in LATM, as DVB's do. None of that sound airs.

With --control the AAC is in ADTS.
"""
from feeds_rig import CONTROL, air, encode, timed
from rig import expect, finish

aired, standing, _ = air(timed(encode(0, 15, words=[] if CONTROL else ["-mpegts_flags", "latm"])))
print(aired.tell(range(15)), standing, sep="\n")
expect("its beeps are in step", aired.in_step(range(4, 14)), len(aired.in_step(range(4, 14))) >= 8)
finish()
