"""A backup cannot be restored on machines that have other addresses than the lost ones.

The three routers' machines are lost, and their addresses with them. As docs/deploying.md says for addresses that have changed,
every copy of the file gets the new ones, and the nodes are started. r1 has the backup. r2 and r3 fetch its version, forget the
addresses in their own copies, and restart on the lost ones. Neither the order nor an `apply` then starts the show.
With --control the old addresses still exist on the new machines.
It runs in a network namespace of its own, where addresses can be taken away.
"""
import time

from upkeep_rig import (CONTROL, Plant, ROUTERS, address, expect, finish, on_addresses_of_their_own, own_network,
                        show_text)

own_network()
text = on_addresses_of_their_own(show_text())

with Plant() as plant:
    plant.found(text)
    plant.take("p/out1", "v/cam4")
    plant.book("p/out2", "v/cam4")
    plant.lock("p/out3")
    time.sleep(2)
    before = plant.state()
    plant.stop("h/r1")
    plant.copy(plant.path("h/r1", "stores/h/r1"), plant.path("vault", "r1"))
    plant.lose(*ROUTERS)
    plant.stop()

    for number in (1, 2, 3):
        if not CONTROL:
            address("delete", 10 + number)
        address("add", 20 + number)
        text = text.replace(f"192.0.2.{10 + number}:", f"192.0.2.{20 + number}:")
    for machine in ["eng", *plant.roles]:
        plant.write(machine, "show.toml", text)
    plant.hand_out(*ROUTERS)
    plant.copy(plant.path("vault", "r1"), plant.path("h/r1", "stores/h/r1"))
    plant.start()
    time.sleep(9)
    order = plant.run("eng", "start", "p")
    if order.status:
        print(order.text)
        print(plant.run("eng", "apply", "show.toml", "--restart", "--force", "--start-catalogue").text.splitlines()[-1])
        order = plant.run("eng", "start", "p")
    print(*[line for line in plant.log("h/r2").splitlines() if "address_missing starts" in line or "restarts by itself" in line][:2], sep="\n")
    expect("the show starts from the backup", order.text, order.status == 0 and plant.state() == before)
    finish()
