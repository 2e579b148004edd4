"""An SRT camera airs with sound in step. When its sound goes from mono to stereo in a call, it is silent for the rest of the call.

A change of sample rate does the same: give --rate. The timestamps run on evenly, and the picture airs. With --control the
stream is made of the same two parts, both stereo at 48 kHz.
"""
import sys

from feeds_rig import CONTROL, air, encode, timed
from rig import expect, finish, give_up

first = {} if CONTROL else {"rate": 44100} if "--rate" in sys.argv else {"channels": 1}
aired, standing, _ = air(timed(encode(0, 12, **first)) + timed(encode(12, 24), 12))
print(aired.tell(range(36)), standing, sep="\n")
if len(aired.in_step(range(4, 12))) < 3:
    give_up("the sound did not air before the change")
expect("beeps in step from 10 to 22 s after the change", aired.in_step(range(22, 34)), len(aired.in_step(range(22, 34))) >= 6)
finish()
