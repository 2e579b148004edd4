"""An SRT camera's sound airs in step, and none is missing. With ffmpeg as the encoder, a call that begins with steady
sound and goes on with words between silences, as behind a noise gate, loses parts of those words on a faultless line.

ffmpeg holds silence back for longer than sound. The player fixes its lead in the first second, drops sound that comes later than
that, and lengthens the lead by only 0.2 ms a second. With --control there is a faint hiss between the words.
"""
import time

from feeds_rig import CONTROL, SRT_PORT, alarms, srt_show
from rig import at, expect, finish, give_up, tai, wait_for
from sound_rig import SOUND_OUT, Listener
from twins_rig import HUB, Nodes

# A word is a tone of 300 ms, and one begins each 1.1 s. For the first 11 s there is hiss between them.
SOUND = f"if(lt(mod(t,1.1),0.3),0.4*sin(2*PI*1000*t),0)+if(lt(t,{99 if CONTROL else 11}),0.01*(random(0)-0.5),0)"


def loud_ms(packets, start, end):
    return sum(any(0x14 < byte < 0xEC for byte in payload[::6]) for when, _, payload, _ in packets if start <= when < end)


with Nodes(srt_show()) as show, Listener(SOUND_OUT) as sound:
    show.bring_up("v", *HUB)
    wait_for(lambda: "srt_no_call v/cam0" in alarms(show), 20)
    called = tai()
    show.spawn([*"ffmpeg -v error -re -t 40 -f lavfi -i testsrc2=size=320x180:rate=25 -re -t 40 -f lavfi -i".split(),
                f"aevalsrc='{SOUND}':s=48000:c=stereo", *"-c:v libx264 -tune zerolatency -g 25 -c:a aac -b:a 256k -f mpegts".split(),
                f"srt://{at(SRT_PORT)}"], "far.log")
    time.sleep(37)
    print(alarms(show))
    before, after = loud_ms(sound.packets, called + 5, called + 10.5), loud_ms(sound.packets, called + 14, called + 36)
if before < 1200:
    give_up(f"only {before} of 1,500 ms aired before the silences")
expect("twenty words of 300 ms air", f"{after} of 6,000 ms, after {before} of 1,500", after >= 5700)
finish()
