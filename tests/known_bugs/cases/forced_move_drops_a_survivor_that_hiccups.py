"""Two of p's routers are dead. `apply --force` finds the third, and says that only the last commands may be lost.

That router is then stopped for 2 s, just before the order. The new routers do not wait for it, so p starts on its initial
camera with no booking or lock, and the command succeeds. --control does not stop it."""
import os
import signal
import subprocess
import time

from record_rig import API, BINARY, CONTROL, expect, finish, ip, routers, say
from tools_rig import Tools, production, text_of

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production("p", A)], "top": {"catalogue": {"routers": B}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("p/o", "v/cam2"), plant.book("p/o", "v/cam3")
    plant.call("/v1/locks", {"output": "p/o", "locked": True}), time.sleep(5)
    before = plant.state("p/o")
    plant.end("a/r1", "a/r2"), time.sleep(3)
    show["productions"][0]["routers"] = B
    plant.write(text_of(show))
    apply = subprocess.Popen([BINARY, "apply", "show.toml", "--force"], cwd=plant.engineers, stdout=subprocess.PIPE, text=True,
                             env=os.environ | {"FRAMELOCK_TOKEN": plant.token, "FRAMELOCK_DESK": f"http://{ip('a/desk')}:{API}"})
    for line in apply.stdout:
        say(line.strip())
        if line.startswith("Applied"):
            break
    if not CONTROL:
        say("a/r3 stops")
        plant.nodes["a/r3"].send_signal(signal.SIGSTOP), time.sleep(2), plant.nodes["a/r3"].send_signal(signal.SIGCONT)
    say("apply exits with", apply.wait(40), apply.stdout.read()), time.sleep(6)
    say({alarm[:2] for alarm in plant.alarms() if alarm[1] != "peer_down"})
    expect(before, plant.state("p/o"), plant.state("p/o") == before or not plant.is_live())
finish()
