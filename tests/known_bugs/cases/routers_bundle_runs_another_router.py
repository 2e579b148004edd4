"""Whoever has one router's bundle can vote as a second router too, and so decides the schedule alone.

With --control the bundle is the desk's.
"""
from upkeep_rig import CONTROL, Plant, expect, finish, show_text, wait_for


def votes():
    nodes = plant.api("/v1/status?metric=schedule_votes")[1]["nodes"]
    return any(each["value"] for node in nodes if node["name"] == "h/r3" for each in node.get("metrics") or [])


with Plant() as plant:
    plant.found(show_text())
    plant.stop("h/r3")
    wait_for(lambda: not votes(), 10)
    stolen = "h/desk" if CONTROL else "h/r1"
    plant.write("h/r3", "secrets/h/r3.bundle", plant.read(stolen, f"secrets/{stolen}.bundle"))
    plant.start("h/r3")
    has_voted = wait_for(votes, 10)
    expect(f"the bundle of {stolen} does not vote as h/r3", has_voted, not has_voted)
    finish()
