"""`framelock take` looks up a venue's host name, which it does not need. While the name server is silent, that uses up
the take's patience.

With --control the file has no host name.
"""
import select
import socket

from upkeep_rig import BASE, CONTROL, Plant, expect, finish, own_network, replace_system_file, show_text, slot

own_network()
with Plant() as plant, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as name_server:
    name_server.bind(("127.0.0.53", 53))
    replace_system_file("/etc/resolv.conf", "nameserver 127.0.0.53\n")
    plant.found(show_text())
    if not CONTROL:
        plant.edit("eng", slot(0), f"venue.test:{BASE}")
    # A host that stalls may have one refused.
    is_cut = any(plant.run("eng", "take", "p/out1", "v/cam2").status == 0 for _ in range(10))
    expect("the take is obeyed", is_cut, is_cut)
    was_asked = bool(select.select([name_server], [], [], 0)[0])
    expect("the name server is not asked", was_asked, not was_asked)
    finish()
