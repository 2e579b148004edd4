"""An applied file that names another certificate ends the desk, whose own copy names a good one.

The engineers keep their copy of the certificate in another folder, and say so in their file. The desk is the only way
to apply a file, so nothing can undo it. With --control they add a camera instead.
"""
import time

from site_rig import make_certificate, served_certificate
from upkeep_rig import CONTROL, Plant, expect, finish, show_text, wait_for

with Plant() as plant:
    plant.prepare(show_text(desk='certificate = "desk.crt"\nprivate_key = "desk.key"'))
    plant.write("eng", "desk.crt", make_certificate(plant.path("h/desk", "desk")))
    plant.copy(plant.path("eng", "desk.crt"), plant.path("eng", "tls/desk.crt"))
    plant.start()
    wait_for(served_certificate, 15)
    plant.run("eng", "apply", "--new", "show.toml", must=True)
    time.sleep(4)
    plant.edit("eng", "cameras = 4", "cameras = 5")
    plant.run("eng", "apply", "show.toml", must=True)  # The desk's copy is now stale, as the manual allows.
    plant.edit("eng", *(("cameras = 5", "cameras = 6") if CONTROL else ('"desk.crt"', '"tls/desk.crt"')))
    print(plant.run("eng", "apply", "show.toml", "--restart").text)
    time.sleep(2)
    print("the desk's exit status:", plant.processes["h/desk"].poll())
    plant.stop("h/desk")
    plant.start("h/desk")
    is_up = wait_for(served_certificate, 6)
    expect("the desk starts on the certificate that its copy names", plant.log("h/desk").splitlines()[-1], is_up)
    finish()
