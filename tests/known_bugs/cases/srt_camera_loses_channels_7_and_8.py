"""An SRT camera's channels keep their places. Of eight channels of SMPTE ST 302, as contribution encoders send them, the last two air as silence.

Each channel has a pitch of its own. With --control the same eight go as AAC.
"""
import time

from feeds_rig import CONTROL, SRT_PORT, alarms, srt_show
from rig import at, expect, finish, give_up, wait_for
from sound_rig import SOUND_OUT, Listener
from twins_rig import HUB, Nodes

PITCHES = [300, 400, 500, 80, 700, 800, 900, 1000]


def pitch_of(channel, data):
    samples = [int.from_bytes(data[n:n + 2], "big", signed=True) for n in range(3 * channel, len(data), 24)]
    return sum((one < 0) != (other < 0) for one, other in zip(samples, samples[1:])) if max(samples) > 1000 else 0


with Nodes(srt_show(sound="L24/48000/8")) as show, Listener(SOUND_OUT) as sound:
    show.bring_up("v", *HUB)
    wait_for(lambda: "srt_no_call v/cam0" in alarms(show), 20)
    show.spawn([*"ffmpeg -v error -re -t 30 -f lavfi -i testsrc2=s=320x180:r=25 -re -t 30 -f lavfi -i".split(),
                "aevalsrc=" + "|".join(f"0.2*sin(2*PI*{pitch}*t)" for pitch in PITCHES) + ":s=48000:c=7.1",
                *f"-c:v libx264 -tune zerolatency -g 25 -c:a {'aac' if CONTROL else 's302m'} -strict -2 -f mpegts".split(),
                f"srt://{at(SRT_PORT)}"], "far.log")
    time.sleep(12)
    data = b"".join(payload for _, _, payload, _ in sound.packets[:] if any(payload))[-24 * 24000:]
    print(alarms(show))
if len(data) < 24 * 24000:
    give_up("no sound aired")
heard = [pitch_of(channel, data) for channel in range(8)]
expect(f"the channels' pitches are {PITCHES}", heard, all(abs(one - other) < 30 for one, other in zip(heard, PITCHES)))
finish()
