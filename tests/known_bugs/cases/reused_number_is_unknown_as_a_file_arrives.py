"""switching.md "A different command under a number that is still remembered is refused". Such a command is pressed just before a file that changes only
a comment, and arrives after it. Each try is `unknown`, "pressed too long ago, or before the schedule restarted". --control applies nothing."""
import time

from known_rig import CONTROL, Plant, expect, finish, frame_now, production, routers, show_text

NODES = ["v", *routers("a"), "a/receiver", "a/desk"]
text = show_text(NODES, [production("p", routers("a"))])
with Plant(text) as plant:
    plant.found(*NODES); time.sleep(3)
    name = {"sender": "s", "sequence": 1, "pressed_frame": frame_now(), "patience_ms": 10000}
    plant.cut("p/out0", "v/cam1", **name); time.sleep(.2)
    if not CONTROL: plant.apply("# A comment.\n" + text)
    answer = plant.call("/v1/takes", {"changes": {"p/out0": ["v/cam2"]}, **name})[1]
    expect("refused", (answer.get("result"), answer.get("reason")), answer.get("result") == "refused")
finish()
