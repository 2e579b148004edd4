"""An SRT camera airs about 3 s after a key frame. If its stream lists a sound track that has no packets, as a phone's does
with its microphone off, no picture ever airs. The gateway hangs up every 15 s, and its alarm asks for H.264, which is what comes.

With --control the stream lists no sound track, and the same pictures air.
"""
from feeds_rig import CONTROL, SOUND_PID, air, encode, timed
from rig import expect, finish

aired, standing, _ = air([each for each in timed(encode(0, 30, channels=0 if CONTROL else 2)) if each[1] != SOUND_PID])
print(f"{aired.calls} call(s)", standing, sep="\n")
count = sum(aired.pictures.get(second, 0) for second in range(10, 28))
expect("its pictures air, from 10 to 28 s after the first key frame", f"{count} of 900", count >= 450)
finish()
