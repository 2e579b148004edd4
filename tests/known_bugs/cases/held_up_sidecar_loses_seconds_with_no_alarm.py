"""Any loss of a hand-off raises an alarm. So does a recorder's. When either process is held up for 1 to 5 s, it throws those
seconds away, though they wait in its socket. No alarm is raised, nothing is logged, and every count of lost frames stays at 0.

To lose nothing would be right too. With --control each is held up for 0.3 s.
"""
import os
import signal
import time
from pathlib import Path

from feeds_rig import CONTROL, SIDECAR_PORT, SRT_PORT, Numbered, Show, alarms, children, flashes_of, metric, recorded, taker
from rig import Monitor, at, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import HUB, hub_keys, venue_keys, whole_text

HAND_OFF = {"name": "web", "port": SIDECAR_PORT, "url": f"srt://{at(SRT_PORT)}?mode=listener", "mbps": 1}
TEXT = whole_text([venue_keys([camera_keys(0)])], [hub_keys()], [output_keys(hand_off=[HAND_OFF])], delay_ms=400,
                  record=[{"sources": ["out0"], "folder": "disk", "port": SIDECAR_PORT + 4, "keep_free_gb": 0}])
COUNTS = {"web": ("hand_off_skipped_frames_total", "hand_off_patched_frames_total"),
          "record": ("record_lost_frames_total", "record_patched_frames_total")}


def counted(show, name):
    return sum(metric(show, each).get("p/out0/" + name, 0) for each in COUNTS[name])


with Show(TEXT) as show, Monitor() as monitor, Numbered(0, 7):
    show.bring_up("v", *HUB)
    monitor.wait_on_air(20)
    wait_for(lambda: "hand_off_no_taker p/out0/web" in alarms(show), 20)
    far = taker(show, f"srt://{at(SRT_PORT)}", "got")
    time.sleep(4)
    if not wait_for(lambda: not any(name in key for key in alarms(show) for name in COUNTS), 20):
        give_up(f"alarms stand already: {alarms(show)}")
    before, logged = {name: counted(show, name) for name in COUNTS}, len(show.log("h/receiver"))
    sidecars = children(show.nodes["h/receiver"].pid)
    for number, wait in ((signal.SIGSTOP, 0.3 if CONTROL else 3), (signal.SIGCONT, 6)):
        for pid in sidecars:
            os.kill(pid, number)
        time.sleep(wait)
    told = {name: [line for line in show.log("h/receiver")[logged:].splitlines() if "alarm" in line and "p/out0/" + name in line] for name in COUNTS}
    counts = {name: counted(show, name) - before[name] for name in COUNTS}
    far.terminate()
    far.wait()
    show.end("h/receiver")
    times, files = flashes_of(show.folder + "/got")[0], recorded(Path(show.folder, "disk/p/out0"))
    if len(times) < 200 or not files:
        give_up("too little came")
    lost = {"web": round((times[-1] - times[50]) * 50) + 1 - len(times[50:]),
            "record": files[-1][1] - files[0][1] - sum(len(pictures) for _, _, pictures in files[:-1])}
for name in COUNTS:
    expect(f"p/out0/{name} loses nothing, or raises an alarm", f"{lost[name]} frames lost, {counts[name]:g} counted, alarms: {told[name]}",
           lost[name] < 25 or told[name])
finish()
