"""A desk listens on 0.0.0.0, and has a certificate for its `address`, which is a host name. Commands call its IP address.

With --lan its `address` is an IP address, and commands call that of its `lan`. With --control `listen` has the address.
"""
import os
import sys

from site_rig import make_certificate
from upkeep_rig import (API, BASE, CONTROL, ENV, Plant, address, at, expect, finish, on_addresses_of_their_own, own_network,
                        replace_system_file, show_text, wait_for)

HAS_LAN = "--lan" in sys.argv
CALLED = "192.0.2.15" if HAS_LAN else "desk.test"

own_network()
with Plant() as plant:
    replace_system_file("/etc/hosts", "127.0.0.1 localhost\n192.0.2.15 desk.test\n")
    address("add", 16)
    keys = 'certificate = "desk.crt"\nprivate_key = "desk.key"\n' + f'lan = {{ address = "192.0.2.16:{BASE + 90}" }}' * HAS_LAN
    text = on_addresses_of_their_own(show_text(desk=keys)).replace("192.0.2.15", CALLED)
    plant.prepare(text.replace(at(API), f"{CALLED if CONTROL else '0.0.0.0'}:{API}"))
    make_certificate(plant.path("h/desk", "desk"), names=("IP:" if HAS_LAN else "DNS:") + CALLED)
    ENV["SSL_CERT_FILE"] = os.path.join(plant.path("h/desk"), "desk.crt")
    plant.start()
    wait_for(lambda: "has started" in plant.log("h/desk"), 30)
    done = plant.run("eng", "apply", "--new", "show.toml")
    expect("`apply --new` reaches the desk", done.text, done.status == 0)
    finish()
