"""A dated breakaway that was pressed before a file swapped two sound levels is obeyed on the other level.

It is meant for level 1, the commentary, and is held up within its patience. Meanwhile a file puts the mix first. Right: it is
refused, since "it names a sound level that has since changed" (docs/internals/catalogue.md), or else it cuts the commentary. The mix
must stay. With --control the file only adds a camera.
"""
import time

from record_rig import CONTROL, Air, Plant, expect, finish, frame_now, production, routers, show_text, toml

nodes, MONO = ["v", *routers("a"), "a/receiver", "a/desk"], "L16/48000/1"


def text(levels, cameras):
    made = production("p", routers("a"))
    made["output"][0]["sound"] = [{"format": MONO, "initial": f"v/{name}"} for name in levels]
    sounds = toml([{"name": name, "test_tone": True, "format": MONO} for name in ("english", "spanish", "mix")])
    return show_text(nodes, [made], cameras).replace("camera = [", f"sound = {sounds}\ncamera = [", 1)


with Air(), Plant(text(["english", "mix"], 3)) as plant:
    plant.found(*nodes)
    time.sleep(2)
    take = {"sound": {"p/out0": ["v/spanish"]}, "sender": "rundown", "sequence": 1, "pressed_frame": frame_now(), "patience_ms": 10000}
    plant.apply(text(["english", "mix"] if CONTROL else ["mix", "english"], 4))
    print(f"sent {(frame_now() - take['pressed_frame']) / 50} s after its press:", plant.call("/v1/takes", take))
    time.sleep(2)
    heard = plant.outputs()["p/out0"]["heard"]
    expect("the mix is still on air", heard, "v/mix" in heard)
finish()
