""""any jpeg or raw picture will do" for H.264. An interlaced output of 486 lines, which is 525-line SD, passes `check`, and its hand-off
raises nothing odd until a taker calls. Then it crashes at each call, and the taker gets nothing.

A refusal by `check` would be right too. The picture is narrow, to keep the load small. With --control it has 480 lines.
"""
import time
from fractions import Fraction

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Flashing, Show, alarms, flashes_of, taker
from rig import at, camera_keys, expect, finish, output_keys, wait_for
from twins_rig import HUB, check_text, hub_keys, venue_keys, whole_text

LINES = 480 if CONTROL else 486
FORMAT = f"raw 32x{LINES}i 4:2:2 8-bit"
HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://{at(SRT_PORT)}?mode=listener", "mbps": 1}
TEXT = whole_text([venue_keys([camera_keys(0, FORMAT)])], [hub_keys()], [output_keys(0, FORMAT, hand_off=[HAND_OFF])],
                  fps="30000/1001", delay_ms=400)

status, said = check_text(TEXT)
if status:
    expect("a refusal names the hand-off", said, "hand" in said)
    finish()
with Show(TEXT) as show, Flashing((32, LINES), 2, Fraction(30000, 1001)):
    show.bring_up("v", *HUB)
    wait_for(lambda: "hand_off_no_taker p/out0/web" in alarms(show), 20)
    far = taker(show, f"srt://{at(SRT_PORT)}", "got")
    time.sleep(8)
    far.terminate()
    far.wait()
    print(*[line for line in show.log("h/receiver").splitlines() if "libx264" in line or "[error]" in line], sep="\n")
    count = len(flashes_of(show.folder + "/got")[0])
expect("the taker gets pictures for 8 s", count, count >= 100)
finish()
