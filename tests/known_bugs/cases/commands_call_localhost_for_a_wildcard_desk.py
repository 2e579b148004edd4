"""With `listen = "0.0.0.0:PORT"`, which published ports need, the engineers' commands call their own machine.

They run in a network namespace of their own, joined to the show's by a veth pair. The desk's `address` and its
certificate both name 192.0.2.15. With --control `listen` names it too.
"""
import subprocess
import time

from site_rig import make_certificate, sh
from upkeep_rig import (API, CONTROL, ENV, NEW, Plant, at, expect, finish, on_addresses_of_their_own, own_network,
                        show_text)

own_network()
with Plant() as plant:
    text = on_addresses_of_their_own(show_text(desk='certificate = "desk.crt"\nprivate_key = "desk.key"'))
    plant.prepare(text.replace(at(API), f"{'192.0.2.15' if CONTROL else '0.0.0.0'}:{API}"))
    plant.write("eng", "desk.crt", make_certificate(plant.path("h/desk", "desk"), names="IP:192.0.2.15"))
    plant.start()
    laptop = plant.processes["laptop"] = subprocess.Popen(["unshare", "-n", "sleep", "100"])
    time.sleep(3)
    there = ["nsenter", "-n", "-t", str(laptop.pid)]
    sh("sh", "-ec", f"ip link add near type veth peer name far netns {laptop.pid}; ip address add 198.51.100.1/24 dev near; ip link set near up")
    sh(*there, "sh", "-ec", "ip link set lo up; ip address add 198.51.100.2/24 dev far; ip link set far up; ip route add 192.0.2.0/24 via 198.51.100.1")
    done = subprocess.run([*there, NEW, "apply", "--new", "show.toml"], cwd=plant.path("eng"), capture_output=True, text=True,
                          env={**ENV, "FRAMELOCK_TOKEN": plant.token})
    expect("`apply --new` reaches the desk", (done.stdout + done.stderr).splitlines()[-1], done.returncode == 0)
    finish()
