"""An SRT camera's picture is scaled to fit, and even a new call airs in about 3 s. When the encoder changes its picture's size
within a call, as adaptive ones do, the camera freezes for a time that grows with the age of the call: 1.5 s after 10 s, and about 10 s after 110 s, at 1080p.

The gateway's ffmpeg makes and throws away one frame for every period since the call began. With --control the size stays.
--at=N changes it after N seconds.
"""
import sys
import time

from feeds_rig import CONTROL, Encoder, alarms, encode, srt_show, timed
from rig import MONITOR, expect, finish, give_up, tai, wait_for
from twins_rig import HUB, Nodes, Tap

AT = next((int(word[5:]) for word in sys.argv if word.startswith("--at=")), 110)

stream = timed(encode(0, AT, channels=0)) + timed(encode(AT, 15, (320, 180) if CONTROL else (1280, 720), channels=0), AT)
with Nodes(srt_show("jpeg 1920x1080")) as show, Tap(MONITOR) as pictures:
    show.bring_up("v", *HUB)
    if not wait_for(lambda: "srt_no_call v/cam0" in alarms(show), 20):
        give_up("the gateway does not listen")
    with Encoder(stream) as encoder:
        wait_for(lambda: encoder.zero, 10) or give_up("the call was not answered")
        time.sleep(encoder.zero + AT + 14 - tai())
    fresh = [when - encoder.zero - AT for when, packet in pictures.packets if packet[1] & 0x80 and not packet[0] & 0x10]
    print(*[line for line in show.log("v").splitlines() if "srt_undecoded" in line], f"{encoder.calls} call(s)", sep="\n")
if sum(-4 < when < 0 for when in fresh) < 100:
    give_up("the camera was not on air before the change")
fresh = [when for when in fresh if -1 < when < 14] + [14]
freeze = max(after - before for before, after in zip(fresh, fresh[1:]))
expect("no freeze of over 4.5 s after the change", f"{freeze:.1f} s", freeze <= 4.5)
finish()
