"""A desk that cannot use a renewed certificate says nothing, and its next start ends with status 2.

The new key is left as root's, with mode 600, as certbot and `sudo openssl` leave it. The old certificate has 30 days
to run. Nothing is logged, no alarm is raised, and a reload says yes. systemd does not restart a node after status 2.
With --control the key is given to the user framelock.
"""
import signal
import time

from site_rig import Packaged, UID, make_certificate, served_certificate, sh
from upkeep_rig import CONTROL, expect, finish, give_up, show_text, wait_for

with Packaged() as plant:
    plant.prepare(show_text(desk='certificate = "desk.crt"\nprivate_key = "desk.key"'))

    def issue(days, owner):
        text = make_certificate(plant.path("issuer", "desk"), days)
        for name, mode in (("desk.crt", "644"), ("desk.key", "600")):
            sh("install", "-o", str(owner), "-m", mode, plant.path("issuer", name), plant.inside("h/desk", "/etc/framelock"))
        with open(plant.path("eng", "desk.crt"), "a") as trusted:
            trusted.write(text)
        return text

    old = issue(30, UID)
    plant.start()
    if wait_for(served_certificate, 15) != old:
        give_up("the desk does not serve")
    plant.run("eng", "apply", "--new", "show.toml", must=True)
    new = issue(90, UID if CONTROL else 0)
    time.sleep(8)
    reload = plant.at("h/desk", "reload", str(plant.processes["h/desk"].pid))
    told = [line for line in (plant.run("eng", "status", must=True).text + plant.log("h/desk")).splitlines()
            if "desk.key" in line or "certificate" in line]
    is_used = served_certificate() == new
    expect("the new certificate is in use, or an alarm or the log says why not",
           f"in use: {is_used}; told: {told}; a reload exits with {reload.status}", is_used or told)
    plant.stop("h/desk", how=signal.SIGKILL)
    plant.start("h/desk")
    time.sleep(3)
    print("after a crash, the desk's status is", plant.processes["h/desk"].poll(), plant.log("h/desk").splitlines()[-1])
    finish()
