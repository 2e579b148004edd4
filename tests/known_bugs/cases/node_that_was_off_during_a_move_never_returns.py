"""A venue's gateway is switched off, as between matches. Meanwhile three routers are added, the production moves to them on
air, and the old three are switched off once `seat` names only new ones, as docs/moves.md allows. The gateway is then started,
with an up-to-date copy of the show file. It stays on its saved version, whose routers are all off, and takes no link from the
new ones. So its cameras never air.

It passes if the camera airs within 25 s, or if `apply` warned that the gateway must join again.
--control: one old router is left running."""
import signal
import subprocess
import time

from seats_rig import (Air, BASE, BINARY, CONTROL, Plant, expect, finish, give_up, ip, production, routers, say,
                       show_text, wait_for)

EDGE, OLD, NEW = ["v", "a/receiver", "a/desk"], routers("a", 1, 2, 3), routers("a", 4, 5, 6)


def text(nodes, seats):
    return show_text(EDGE + nodes, [production("p", seats)])


with Plant(text(OLD, OLD)) as plant, Air() as air:
    plant.found(*EDGE, *OLD)
    plant.cut("p/out0", "v/cam1")
    if not wait_for(air.showing, 10):
        give_up("no picture")
    plant.end("v", by=signal.SIGTERM)
    plant.apply(text(OLD + NEW, OLD))
    plant.start(*NEW)
    time.sleep(2)
    said = plant.apply(text(OLD + NEW, NEW))
    say(said.splitlines()[-1])
    plant.wait_until_off(OLD)
    plant.end(*OLD[CONTROL:], by=signal.SIGTERM)
    time.sleep(3)
    plant.install("v")
    plant.start("v")
    showing = wait_for(air.showing, 25)
    expect("v/cam1 airs", f"{showing}; versions {[(node, value) for node, _, value in plant.metric('show_version')]}",
           showing == "v/cam1" or "join" in said)
    if not showing:
        plant.end("v")
        joined = subprocess.run([BINARY, "join", f"{ip(NEW[0])}:{BASE}", "secrets/v.bundle", "--show", "show.toml"],
                                cwd=plant.home("v"), capture_output=True, text=True, timeout=30)
        plant.start("v")
        say("after `join`:", (joined.stdout + joined.stderr).strip(), "->", wait_for(air.showing, 10))
    finish()
