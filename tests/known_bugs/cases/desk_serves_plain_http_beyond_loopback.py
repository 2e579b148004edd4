"""A desk keeps its own `listen` and drops its certificate, and so takes tokens in the clear from other machines.

The desk's copy has `listen = "0.0.0.0:PORT"`, as behind NAT or published ports, and the same certificate as the
engineers' file. They close the desk to other machines, by applying a file with a loopback `listen` and no certificate.
With --control the desk's copy has the engineers' `listen`. It needs a network namespace.
"""
import http.client
import json
import time

from site_rig import make_certificate
from upkeep_rig import (API, CONTROL, HOST, Plant, address, at, expect, finish, give_up, own_network, show_text,
                        wait_for)

own_network()
address("add", 5)
with Plant() as plant:
    public = show_text(desk='certificate = "desk.crt"\nprivate_key = "desk.key"').replace(at(API), f"192.0.2.5:{API}")
    plant.prepare(public)
    plant.write("eng", "desk.crt", make_certificate(plant.path("h/desk", "desk"), names="IP:192.0.2.5"))
    if not CONTROL:
        plant.edit("h/desk", "192.0.2.5", "0.0.0.0")
    plant.start()
    wait_for(lambda: plant.run("eng", "status").status == 0, 15)
    plant.run("eng", "apply", "--new", "show.toml", must=True)
    time.sleep(4)
    plant.edit("eng", "cameras = 4", "cameras = 5")
    plant.run("eng", "apply", "show.toml", must=True)  # The desk's copy is now stale, as the manual allows.
    plant.edit("eng", 'certificate = "desk.crt"\nprivate_key = "desk.key"', "")
    plant.edit("eng", "192.0.2.5", HOST)
    print(plant.run("eng", "apply", "show.toml", "--restart", "--desk", f"https://192.0.2.5:{API}", "--ca-file", "desk.crt").text)
    time.sleep(4)
    if plant.processes["h/desk"].poll() is not None or "version 3" not in plant.log("h/r1"):
        give_up("the desk has ended, or the file was not applied")
    try:
        link = http.client.HTTPConnection("192.0.2.5", API, timeout=5)
        link.request("POST", "/v1/takes", json.dumps({"changes": {"p/out1": ["v/cam3"]}}),
                     {"Host": "localhost", "Content-Type": "application/json", "Authorization": "Bearer " + plant.token})
        answer = link.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        answer = None
    expect("no answer to plain HTTP at 192.0.2.5", answer, answer is None)
    finish()
