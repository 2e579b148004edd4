"""Two routers are backed up in turn, and later restored in turn, on air. Each then says that it was stopped since its backup.

The incident is "The show was stopped", and costs "all of that time off air". --control only restarts them."""
import shutil
import signal
import subprocess
import time

from record_rig import CONTROL, expect, finish, routers
from tools_rig import Tools, production

show = {"nodes": ["v", "a/receiver", "a/desk", *routers("a")], "productions": [production("p", routers("a"))]}
with Tools(show) as plant:
    plant.found(*show["nodes"]), time.sleep(6)
    for is_restore in False, True:
        for name in routers("a", 1, 2):
            store, backup = plant.store(name), plant.home(name) + ".backup"
            plant.end(name, by=signal.SIGTERM)
            if not is_restore:
                subprocess.run(["cp", "-a", store, backup], check=True)
            elif not CONTROL:
                shutil.rmtree(store), subprocess.run(["cp", "-a", backup, store], check=True)
            plant.start(name), time.sleep(6), plant.cut("p/o", "v/cam2")
    stops = [(each["title"], each["cost"]) for each in plant.call("/v1/incidents")[1]["incidents"] if "was stopped" in each["title"]]
    expect("no stop of the show", stops, not stops)
finish()
