"""A router whose address has changed does not come back on an empty disk, since its copy of the file is stale.

r1's machine is given another address, by `apply`, as docs/deploying.md says. Its copy of the file is left stale, as the manual allows.
Later it loses the disk with its state (/var/lib/framelock, or `stores`), and is started on an empty one, as docs/recovery.md says.
It binds the address that it no longer has, and never votes. Its alarm advises `apply --new`.
With --control the machine's copy is brought up to date first.
It runs in a network namespace of its own, where addresses can be taken away.
"""
import shutil
import signal
import time

from upkeep_rig import (CONTROL, Plant, address, expect, finish, give_up, on_addresses_of_their_own, own_network,
                        show_text, wait_for)

own_network()


def votes():
    status, answer = plant.api("/v1/status?metric=schedule_votes")
    return status == 200 and any(metric["value"] == 1 for node in answer["nodes"] if node["name"] == "h/r1" for metric in node["metrics"])


with Plant() as plant:
    plant.found(on_addresses_of_their_own(show_text()))
    plant.take("p/out1", "v/cam4")
    address("add", 21)
    plant.edit("eng", "192.0.2.11:", "192.0.2.21:")
    plant.run("eng", "apply", "show.toml", must=True)
    time.sleep(4)
    address("delete", 11)
    time.sleep(2)
    if not wait_for(votes, 15):
        give_up("r1 does not vote at its new address")
    if CONTROL:
        plant.write("h/r1", "show.toml", plant.read("eng"))

    plant.stop("h/r1", how=signal.SIGKILL)
    shutil.rmtree(plant.path("h/r1", "stores"))
    plant.start("h/r1")
    time.sleep(2)
    is_back = wait_for(votes, 25)
    print(*[line for line in plant.log("h/r1").splitlines() if "address_missing starts" in line or "no_version starts" in line], sep="\n")
    expect("r1 votes again", "it does" if is_back else "it does not, after 27 s", is_back)
    finish()
