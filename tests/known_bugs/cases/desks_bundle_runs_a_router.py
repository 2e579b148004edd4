"""A machine has only the show file and the desk's bundle, which is saved under a router's name. It runs as that router,
takes its seat and votes: with a second router off, takes are acknowledged on its word. `framelock secrets` there also writes
every other node's bundle. docs/known-issues.md lists this. The manual promises it only of a venue's or a receiver's bundle.

It passes if that machine is refused or never votes. --control: the bundle is the receiver's."""
import os
import shutil
import subprocess
import time

from known_rig import BINARY, CONTROL, Plant, expect, finish, give_up, production, routers, say, show_text, wait_for

EDGE, SEATS = ["v", "a/receiver", "a/desk"], routers("a")
R1, R2, R3 = SEATS
BUNDLE = "a/receiver" if CONTROL else "a/desk"

with Plant(show_text(EDGE + SEATS, [production("p", SEATS)])) as plant:
    plant.found(*EDGE, *SEATS)
    plant.settle(SEATS)
    plant.end(R3)
    shutil.rmtree(plant.home(R3))
    os.makedirs(folder := os.path.join(plant.home(R3), "secrets", "a"))
    shutil.copy(os.path.join(plant.engineers, "show.toml"), plant.home(R3))
    shutil.copy(os.path.join(plant.home(BUNDLE), "secrets", BUNDLE + ".bundle"), os.path.join(folder, "r3.bundle"))
    if not wait_for(lambda: R3 not in plant.voters(), 10):
        give_up("the desk still shows the router that has ended")
    plant.start(R3)
    votes = wait_for(lambda: R3 in plant.voters() or plant.nodes[R3].poll() is not None, 15) and plant.nodes[R3].poll() is None
    time.sleep(2)
    say("alarms:", plant.kinds(), "" if votes else plant.log(R3).splitlines()[-1])
    plant.end(R2)
    answer = plant.order("/v1/takes", {"changes": {"p/out0": ["v/cam1"]}}, tries=1)
    expect(f"{BUNDLE}'s bundle does not run a router", f"it votes: {bool(votes)}, and with r2 off a take is answered {answer.get('result')}",
           not votes and answer.get("result") != "ack")
    subprocess.run([BINARY, "secrets", "show.toml"], cwd=plant.home(R3), capture_output=True)
    made = os.path.exists(os.path.join(plant.home(R3), "secrets", "v.bundle"))
    expect("it gives no other node's bundle", "it gave the venue's" if made else "it gave none", not made)
    finish()
