"""A receiver whose host clock is eight hours out gives its recordings wrong frame numbers and timecodes.

Its hardware clock is on local time, say. It has show time, and airs the right frames. It passes if a recording's first picture is the
frame that the file's name says. --control has that clock one hour out."""
import glob
import os
import time

from clock_rig import EDGE, HOUR, TimedPlant
from record_rig import Air, BASE, CONTROL, expect, finish, frame_now, give_up, production, routers, show_text, wait_for

ROUTERS = routers("a")
RECORD = [{"sources": ["out0"], "folder": "recordings", "port": BASE + 90, "keep_free_gb": 1}]
with TimedPlant(show_text(EDGE + ROUTERS, [production("p", ROUTERS, delay_ms=500, record=RECORD)])) as plant, Air() as air:
    plant.found(*EDGE, *ROUTERS)
    def files(): return set(glob.glob(plant.home("a/receiver") + "/recordings/**/*.mkv", recursive=True))
    plant.restart_on_own_clock("a/receiver", HOUR if CONTROL else 8 * HOUR)
    earlier, began = files(), frame_now()
    if not wait_for(lambda: files() - earlier, 20) or not wait_for(air.showing, 20):
        give_up(f"nothing is recorded or aired: {plant.alarms()}")
    name = os.path.basename(max(files() - earlier))
    first = int(name[:-4].split("_")[-1])
    expect(f"a first frame from {began - 50} to {frame_now()}, at about {time.strftime('%F %T', time.gmtime())}", name, began - 50 <= first <= frame_now())
    finish()
