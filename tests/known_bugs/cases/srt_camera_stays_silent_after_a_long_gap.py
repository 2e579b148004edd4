"""An SRT camera airs with sound in step. If its sound stops for over 10 s while the picture goes on, it never comes back in that call.

The same follows if the picture stops for 12 s while the sound goes on: give --picture. All timestamps are true. With --control
the sound stops for 3 s, and comes back in step.
"""
import sys

from feeds_rig import CONTROL, PICTURE_PID, SOUND_PID, air, encode, timed
from rig import expect, finish, give_up

pid, start = PICTURE_PID if "--picture" in sys.argv else SOUND_PID, 19 if CONTROL else 10
aired, standing, _ = air([each for each in timed(encode(0, 39)) if each[1] != pid or not start <= each[0] < 22])
print(aired.tell(range(39)), standing, sep="\n")
if len(aired.in_step(range(3, 10))) < 3:
    give_up("the sound did not air before the gap")
expect("beeps in step from 6 to 16 s after the gap", aired.in_step(range(28, 38)), len(aired.in_step(range(28, 38))) >= 5)
finish()
