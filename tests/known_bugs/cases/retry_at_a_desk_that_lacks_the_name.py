"""promises.md: a retry gets the first answer, or `unknown`. b/desk is cut off while a file renames a camera. A take of the new name is
acknowledged at a/desk, and its retry at b/desk gets 400, as if it had never been obeyed. A desk that has the file must still refuse a slip of the pen."""
import threading

from known_rig import (Air, Plant, cut_off, expect, finish, frame_now, give_up, own_namespaces, production, routers, show_text,
                       wait_for)

own_namespaces()
NODES = ["v", *routers("a"), "a/receiver", "a/desk", "b/desk"]


def text(name):
    made = show_text(NODES, [production("p", routers("a"), hub="a", deliver=["a"])])
    return made.replace('name = "cam1"', f'name = "{name}", id = "c1"')


def take_of(camera, sequence):
    return {"changes": {"p/out0": [camera]}, "sender": "c", "sequence": sequence, "patience_ms": 5000, "pressed_frame": frame_now()}


with Air(), Plant(text("wide")) as plant:
    plant.found(*NODES)
    plant.settle(routers("a"))
    wait_for(lambda: plant.is_live("b/desk"), 10) or give_up("b/desk does not follow the production")
    plant.write(text("goal"))
    cut_off(["b/desk"], NODES[:-1])
    threading.Thread(target=plant.run, args=("apply", "show.toml"), daemon=True).start()
    wait_for(lambda: all("as version 2" in plant.log(name) for name in ["a/desk", *routers("a")]), 20, 0.01) or give_up("the file was not applied")
    wait_for(lambda: not plant.is_live("b/desk"), 10) or give_up("b/desk is not cut off")
    wait_for(lambda: plant.call("/v1/takes", take_of("v/gaol", 1))[0] == 400, 10) or give_up("a wrong name is no error")
    take = take_of("v/goal", 2)
    first = plant.call("/v1/takes", take)[1]
    first.get("result") == "ack" or give_up(first)
    # The desk learns that it is cut off when the routers' last word lapses.
    is_unknown = wait_for(lambda: plant.call("/v1/takes", take, "b/desk")[1].get("result") == "unknown", 10)
    expect("unknown", plant.call("/v1/takes", take, "b/desk"), is_unknown)
finish()
