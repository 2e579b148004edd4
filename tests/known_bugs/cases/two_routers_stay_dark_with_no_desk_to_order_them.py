"""The machine with one router and the show's only desk dies, and then another router restarts. The show stays dark,
and `framelock start` has no desk to go through. --control leaves the desk running."""
import signal
import time

from known_rig import Air, CONTROL, Plant, expect, finish, production, routers, say, show_text
A = routers("a"); nodes = ["v", *A, "a/receiver", "a/desk"]
with Air() as air, Plant(show_text(nodes, [production("p", A)])) as plant:
    plant.found(*nodes); plant.settle(A); plant.cut("p/out0", "v/cam1"); time.sleep(1)
    plant.end(A[2], *["a/desk"] * (not CONTROL)); time.sleep(2)
    plant.end(A[1], by=signal.SIGTERM); plant.start(A[1]); time.sleep(15)
    if not air.showing(): say("dark after 15 s; the order:", plant.run("start", "p")); time.sleep(5)
    expect("v/cam1 on air", air.showing(), air.showing() == "v/cam1")
finish()
