"""At a desk that joined on a machine which had a node already, `token list` is empty and `token withdraw` fails.

A second desk is added by `apply`, and joins on the receiver's machine, as docs/deploying.md says. `join` keeps that
machine's copy of the file, which lacks the desk. With --control the desk joins on a machine of its own.
"""
import os
import time

from upkeep_rig import API2, CONTROL, Plant, at, expect, finish, show_text, slot

with Plant() as plant:
    plant.found(show_text())
    anna = plant.run("h/desk", "token", "add", "anna", "-p", "p", must=True).out.strip()
    plant.edit("eng", "[[production]]", f'[[hub.desk]]\naddress = "{slot(6)}"\nlisten = "{at(API2)}"\n[[production]]')
    plant.run("eng", "secrets", "show.toml", must=True)
    plant.run("eng", "apply", "show.toml", must=True)
    plant.roles["h/desk2"] = "desk"
    if not CONTROL:
        os.symlink(plant.path("h/receiver"), os.path.join(plant.root, "h-desk2"))
    plant.join("h/desk2")
    plant.start("h/desk2")
    plant.command("/v1/takes", {"changes": {"p/out1": ["v/cam2"]}}, anna, API2)
    time.sleep(2)
    listed = plant.run("h/desk2", "token", "list")
    expect("`token list` names anna and chief", f"status {listed.status}: {listed.text!r}", "anna" in listed.out and "chief" in listed.out)
    done = plant.run("h/desk2", "token", "withdraw", "anna")
    time.sleep(2.5)
    status = plant.api("/v1/takes", {"changes": {"p/out1": ["v/cam3"]}}, anna, API2)[0]
    expect("`token withdraw anna` ends her token", f"{done.text!r}, and her take gets {status}", status == 401)
    finish()
