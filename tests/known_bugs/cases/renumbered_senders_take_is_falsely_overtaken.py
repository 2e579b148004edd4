"""A take is refused as overtaken, though no later command has touched its output.

A program numbers from 1 again after a pause of over 30 s, as docs/switching.md allows. In its first run, number 2 cut p/out0.
In its second, on one socket and in order, number 1 takes a cold camera on p/out0 and number 2 locks p/out1. The lock is
decided first, and passes for p/out0's old number 2. Right: the take is acknowledged. --control goes on numbering.
"""
import time

from record_rig import CONTROL, Air, Commands, Plant, expect, finish, frame_now, production, routers, show_text, wait_for

nodes = ["v", *routers("a"), "a/receiver", "a/desk"]
with Air(), Plant(show_text(nodes, [production("p", routers("a"), (0, 1))])) as plant:
    plant.found(*nodes)
    for number, output in ((1, "p/out1"), (2, "p/out0")):
        plant.cut(output, "v/cam1", sender="macro", sequence=number, pressed_frame=frame_now())
    time.sleep(35)
    socket, first = Commands(plant), 3 if CONTROL else 1
    take = socket.send("take", changes={"p/out0": ["v/cam2"]}, sender="macro", sequence=first, pressed_frame=frame_now())
    socket.send("lock", output="p/out1", locked=True, sender="macro", sequence=first + 1, pressed_frame=frame_now())
    answer = wait_for(lambda: socket.answers.get(take), 10) or {}
    expect("the take is acknowledged", answer, answer.get("result") == "ack")
finish()
