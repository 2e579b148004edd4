"""deploying.md: reloading `up` applies the folder's file, and a router whose address changes restarts by itself. The file is applied, but that router
then says that it is refused. So `framelock reload` exits with 1, and `show_refused` stands. --sighup sends that signal instead. --control adds a camera."""
import signal
import subprocess
import sys
import time

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text, slot

with Plant() as plant:
    plant.prepare(show_text())
    up = plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV,
                                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    plant.must_be_live()
    for turn, (old, new) in enumerate([(3, 6), (2, 7), (1, 8)]):
        plant.edit("eng", *((f"cameras = {4 + turn}", f"cameras = {5 + turn}") if CONTROL else (slot(old), slot(new))))
        said = up.send_signal(signal.SIGHUP) if "--sighup" in sys.argv else plant.run("eng", "reload", str(up.pid), timeout=90).text
        time.sleep(10)
        version = plant.api("/v1/status?metric=none")[1]["version"]["number"]
        refusals = [alarm for alarm in plant.alarms() if alarm[0] == "show_refused"]
        expect(f"version {2 + turn}, and no refusal", f"version {version}, {said!r}, {refusals}", version == 2 + turn and not said and not refusals)
    finish()
