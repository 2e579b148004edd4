"""H.264 keeps its sound within 1 ms. In a hand-off of an interlaced output, the sound is a field ahead of the picture: 20 ms at 25i.

Each frame gets the time of its second field. With --control the output is progressive, at the same 25 frames a second.
"""
import time

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Flashing, Show, alarms, beeps, beeps_of, flashes_of, lags_of, taker
from rig import at, camera_keys, expect, finish, give_up, output_keys, wait_for
from sound_rig import STEREO, Microphone, sound_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

FORMAT = f"raw 128x72{'' if CONTROL else 'i'} 4:2:2 8-bit"
HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://{at(SRT_PORT)}?mode=listener", "mbps": 1}
TEXT = whole_text([venue_keys([camera_keys(0, FORMAT, sound=sound_keys())])], [hub_keys()],
                  [output_keys(0, FORMAT, sound={"format": STEREO}, hand_off=[HAND_OFF])], fps="25", delay_ms=400)

with Show(TEXT) as show, Flashing(fields=1 if CONTROL else 2, fps=25), Microphone(beeps(2, 25)):
    show.bring_up("v", *HUB)
    wait_for(lambda: "hand_off_no_taker p/out0/web" in alarms(show), 20)
    far = taker(show, f"srt://{at(SRT_PORT)}", "got")
    time.sleep(14)
    far.terminate()
    far.wait()
    lags = lags_of(flashes_of(show.folder + "/got")[1], beeps_of(show.folder + "/got", 2)[0])
if len(lags) < 5:
    give_up(f"too few flashes and beeps came: {lags}")
expect("each beep is within 1 ms of its flash", lags, abs(sorted(lags)[len(lags) // 2]) <= 1)
finish()
