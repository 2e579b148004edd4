"""An operator takes v/a. Before the take reaches the desk, a reload swaps the names of v/a and v/b.

The camera that was meant should air. --control gives the take its `pressed_frame`.
"""
import time

from clients_rig import CONTROL, Show, give_up, show_text, verdict, wait_for


def text(first, second):
    cameras = f'camera = [{{ name = "{first}", id = "a" }}, {{ name = "{second}", id = "b" }}, {{ name = "c" }}]\n'
    return show_text('[[production]]\nname = "p"\noutput = { name = "out1", initial = "v/c" }\n').replace("cameras = 8\n", cameras)


show = Show()
show.text = text("a", "b")
with show:
    take = {"changes": {"p/out1": ["v/a"]}, **({"pressed_frame": show.frame()} if CONTROL else {})}
    time.sleep(0.1)
    show.reload_text(text("b", "a"))
    if not wait_for(lambda: show.api("/v1/show")["cameras"][0]["name"] == "v/b", 5):
        give_up("the desk did not take the file")
    if show.api("/v1/takes", take).get("result") != "ack" or not wait_for(lambda: show.output("p/out1")["program"] != ["v/c"], 5):
        give_up("the take did not air")
    program = show.output("p/out1")["program"]
    verdict(program != ["v/b"], f"the camera that was v/a is now v/b, and {program} is on air")
