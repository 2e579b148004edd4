"""nmos.md: of twins "use whichever is up", and "the later request stays". One twin's NMOS port is cut off for 3 s. The control system gives up its request on an
open connection, hangs up, and has the other twin confirm another. TCP delivers the first when the cut heals, and both legs leave the confirmed address.
--control sends that twin nothing."""
import json
import socket
import subprocess
import time

from connectors_rig import CONTROL, own_network
from nmos_rig import ADDRESSES, Twins, both_to, ports_of
from rig import HOST, expect, finish, only


def ip(*steps):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(steps) + "\n", text=True, check=True)


own_network("192.0.2.1")
ABANDONED, CONFIRMED = ADDRESSES[:2]
with Twins() as show:
    first, second, (sender, _) = show.up()
    rule, body = f"pref 10 ipproto tcp dport {second.port} blackhole", json.dumps(both_to(ABANDONED))
    with socket.create_connection((HOST, second.port)) as link:
        ip("rule add pref 100 lookup local", "rule del pref 0", "rule add " + rule)
        if not CONTROL:
            link.sendall(f"PATCH /x-nmos/connection/v1.1/single/senders/{second.known[sender]}/staged HTTP/1.1\r\n"
                         f"Host: {HOST}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        time.sleep(2)
    first.must(sender, both_to(CONFIRMED))
    time.sleep(1)
    ip("rule del " + rule)
    time.sleep(8)
    ports = [ports_of(twin, sender) for twin in (first, second)]
    expect(f"both legs at {CONFIRMED}", f"{ports}, alarms {only(show.alarms(), 'nmos')}", ports == [[CONFIRMED] * 2] * 2)
finish()
