"""p moves from hub b to hub a in good order, and b is removed. Its nodes stop with 2. Then its machines reboot. They have forgotten
their version, and run on their stale copies for good. Its routers give its receiver the time, and that sends black to the output's
address, under the live stream's SSRC. No setting is unusual. --control: only b's receiver reboots, which then has no clock."""
import socket
import time

from apply_rig import API, CONTROL, MONITOR, Show, expect, finish, give_up, hub, plain_show, png, wait_for, with_real_output

show = with_real_output(plain_show())
show.update(hub=[hub("a"), hub("b", 11, api=API + 1)], stills=["red.png"])
p = show["production"][0]
p["hub"] = "b"


def senders():
    """The last bytes that each SSRC and port sends to the output's address in a second."""
    found = {}
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as monitor:
        monitor.bind(("127.0.0.1", MONITOR)), monitor.settimeout(0.2)
        end = time.monotonic() + 1
        while time.monotonic() < end:
            try:
                packet, source = monitor.recvfrom(2048)
                found[packet[8:12].hex(), source] = packet[-4:].hex()
            except socket.timeout:
                pass
    return found


def have_stopped(names):
    return wait_for(lambda: all(s.nodes[name].poll() == 2 for name in names), 25)


with Show(show, files={"red.png": png(255, 0, 0)}) as s:
    s.bring_up()
    s.take("p/real", "still/red.png")
    p["hub"] = "a"
    s.apply(show, "--restart", quiet=True), time.sleep(3)
    wait_for(lambda: "The seats of" not in s.run("status")[1], 30)
    old = [name for name in s.nodes if name.startswith("b/")]
    show["hub"].pop(), s.apply(show, quiet=True)
    if not have_stopped(old) or len(senders()) != 1:
        give_up("the hub did not stop")
    rebooted = ["b/receiver"] if CONTROL else old
    s.start(*rebooted), have_stopped(rebooted)
    expect("one sender", after := senders(), len(after) == 1)
finish()
