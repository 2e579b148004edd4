"""A desk is cut off from a healthy hub. A forced move to new routers fails there: "An order needs two of the catalogue's routers".

The desk has taken version 1,000,001 all the same, in `FoundingCall`. The hub goes on, and a file adds q, which gets a booking.
When the link is back, every node takes the desk's version: q and its booking are gone, and the catalogue is on routers that
never ran. --control leaves out the failed command."""
import shutil
import time

from record_rig import CONTROL, expect, finish, give_up, routers, say
from seats_rig import cut_off, own_network
from tools_rig import Tools, production

own_network()
A, B = routers("a"), routers("b")
HUB = ["v", "a/receiver", "a/desk", *A]
show = {"nodes": HUB + ["c/desk"], "productions": [production("p", A, deliver=["a"])]}
with Tools(show) as plant:
    plant.found(*show["nodes"]), time.sleep(2)
    second_folder = shutil.copytree(plant.engineers, plant.engineers + "-2")
    cut_off(["c/desk"], HUB), time.sleep(3)
    if not CONTROL:
        plant.desk = "c/desk"
        plant.show = {"nodes": show["nodes"] + B, "productions": [production("p", B, deliver=["a"])]}
        status, said = plant.change("--force")
        say(status, said.splitlines()[-2:])
        if status == 0:
            give_up("the order was obeyed")
    plant.desk, plant.show, plant.engineers = "a/desk", show, second_folder
    show["productions"].append(production("q", A, deliver=["a"]))
    plant.must_change(), plant.be_live(), plant.book("q/o", "v/cam3")
    cut_off([], []), time.sleep(6)
    say(plant.metric("show_version"), plant.seats())
    expect("q keeps its booking", (list(plant.outputs()), plant.state("q/o")), plant.state("q/o")["booked"] == [["v/cam3"]])
finish()
