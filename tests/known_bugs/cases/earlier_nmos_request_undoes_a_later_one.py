"""nmos.md: "the later request stays". A change comes on a connection that has been quiet for a second, and so waits 10 ms and two round trips. A change that comes just after it on a
busy connection passes it, is confirmed, and is then undone. --control has both connections busy."""
import http.client
import json
import socket
import time

from connectors_rig import CONTROL
from nmos_rig import ADDRESSES, Twins, both_to, ports_of
from rig import HOST, connect, expect, finish, wait_for


def has_been_read(link):
    """So that the order is certain on a busy machine too."""
    ends = [f"{end[1]:04X}" for end in (link.sock.getpeername(), link.sock.getsockname())]
    with open("/proc/net/tcp") as table:
        return all(row[4].endswith(":00000000") for row in map(str.split, table) if [row[1][-4:], row[2][-4:]] == ends)


with Twins() as show:
    first, _, (sender, _) = show.up()
    path, ends = f"/x-nmos/connection/v1.1/single/senders/{first.known[sender]}/staged", []
    for _ in range(5):
        links = [http.client.HTTPConnection(HOST, first.port) for _ in range(2)]
        for link in links:
            link.sock = connect(first.port)
            time.sleep(0 if CONTROL or link is links[1] else 1.5)
        for link, port in zip(links, ADDRESSES):
            link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link.request("PATCH", path, json.dumps(both_to(port)).encode(), {"Content-Type": "application/json"})
            time.sleep(0.002)
            wait_for(lambda: has_been_read(link), 5)
        statuses = [link.getresponse().status for link in links]
        time.sleep(0.3)
        ends.append((statuses, ports_of(first, sender)[0]))
    expect(f"the later, {ADDRESSES[1]}, each time", ends, all(port == ADDRESSES[1] for _, port in ends))
finish()
