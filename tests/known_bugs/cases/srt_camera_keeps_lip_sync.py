"""An SRT camera airs its pictures, with sound in step, through the fault that the first flag names. It comes after 7 s.

With --control there is none.
"""
import os
import signal
import sys
import time

from feeds_rig import CONTROL, PICTURE_PID, SOUND_PID, air, children, encode, timed
from rig import expect, finish, tai


def joined(jump=0, **second):
    return timed(encode(0, 7)) + timed(encode(7, 15, offset=7 + jump, **second), 7)


def sound_later(packets, seconds):
    return [(due + seconds * (pid == SOUND_PID) - min(seconds, 0) * (pid in (SOUND_PID, PICTURE_PID)), pid, packet)
            for due, pid, packet in packets]


def kill_sounds_ffmpeg(show, encoder):
    time.sleep(encoder.zero + 7 - tai())
    for sidecar in children(show.nodes["v"].pid):
        for pid, words in children(sidecar).items():
            with open(f"/proc/{pid}/status") as status:
                expect("ffmpeg is confined", pid, "Seccomp:\t2" in status.read())
            if "pcm_s24" in words:
                os.kill(pid, signal.SIGKILL)


FAULTS = {
    "--jump-on": lambda: joined(3),
    "--jump-back": lambda: joined(-3),
    "--slip-on": lambda: joined(0.14),
    "--slip-back": lambda: joined(-0.14),
    "--wrap": lambda: timed(encode(0, 22, offset=2**33 / 90000 - 18.4)),
    "--new-codec": lambda: joined(words=["-c:a", "ac3", "-tables_version", "1"]),
    "--new-size": lambda: joined(size=(640, 360)),
    "--becomes-hd": lambda: joined(size=(1280, 720)),
    "--sound-leads": lambda: sound_later(joined(-2), -3),
    "--sound-lags": lambda: sound_later(joined(2), 3),
    "--sound-dies": joined,
}
fault = next(word for word in sys.argv if word in FAULTS)
aired, standing, log = air(joined() if CONTROL else FAULTS[fault](),
                           meanwhile=kill_sounds_ffmpeg if fault == "--sound-dies" and not CONTROL else None)
print(aired.tell(range(22)), f"the first picture aired after {aired.wait} s", standing, sep="\n")
expect("one call", aired.calls, aired.calls == 1)
count = sum(aired.pictures.get(second, 0) for second in range(10, 20))
expect("its pictures air, from 3 to 13 s after the fault", f"{count} of 500", count >= 300)
expect("their beeps are in step", aired.in_step(range(10, 20)), len(aired.in_step(range(10, 20))) >= 6)
finish()
