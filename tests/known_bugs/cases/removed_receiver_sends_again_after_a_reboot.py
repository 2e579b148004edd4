"""A receiver with clock = "host" is replaced by one of another name, as docs/deploying.md says, and stops with status 2. Its machine then reboots,
so its service starts again. It has forgotten its version, takes no notice of being told that it is removed, and sends to the
output's address for good, beside the new receiver. --control: it was off when it was removed, so this is its first start since."""
import signal
import socket
import time

from apply_rig import (CONTROL, MONITOR, Show, expect, finish, give_up, nodes_of, place, plain_show, png, wait_for,
                       with_real_output)

show = with_real_output(plain_show())
show["stills"] = ["red.png"]
rtp = show["production"][0]["output"][0]["rtp"]
rtp["receiver"] = "h/receiver"
show["hub"][0]["receiver"][0]["clock"] = "host"


def senders():
    """SSRC and port of whoever sends to the output's address in a second."""
    found = set()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as monitor:
        monitor.bind(("127.0.0.1", MONITOR)), monitor.settimeout(0.2)
        end = time.monotonic() + 1
        while time.monotonic() < end:
            try:
                packet, source = monitor.recvfrom(2048)
                found.add((packet[8:12].hex(), source))
            except socket.timeout:
                pass
    return found


with Show(show, files={"red.png": png(255, 0, 0)}) as s:
    s.bring_up()
    s.take("p/real", "still/red.png")
    show["hub"][0]["receiver"].append(place(9, name="new"))
    s.write(show), s.must("secrets", "show.toml"), s.must("apply", "show.toml", quiet=True)
    s.roles = nodes_of(show)
    s.start("h/new"), time.sleep(3)
    if CONTROL:
        s.end("h/receiver", by=signal.SIGTERM)
    rtp["receiver"] = "h/new"
    del show["hub"][0]["receiver"][0]
    s.write(show), s.must("apply", "show.toml", "--restart", quiet=True), time.sleep(4)
    if not CONTROL and not wait_for(lambda: s.nodes["h/receiver"].poll() == 2, 15):
        give_up("it did not hear of its removal")
    if len(before := senders()) != 1:
        give_up(f"senders: {before}")
    s.start("h/receiver"), wait_for(lambda: s.nodes["h/receiver"].poll() is not None, 20)
    expect("it stops again, with status 2", status := s.nodes["h/receiver"].poll(), status == 2)
    expect("one sender", after := senders(), after == before)
    print("alarms:", sorted({alarm[:2] for alarm in s.alarms()}))
finish()
