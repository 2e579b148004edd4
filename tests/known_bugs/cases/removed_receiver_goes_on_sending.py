"""A receiver that a file removes never hears of it, and goes on sending a frozen picture to the output's address.

docs/deploying.md: to replace a receiver, "add the new one and start it, and then remove the old one". Both steps are
applied, and `apply` says that all nodes have the file. The output is then cut from a red still to a blue one.
Right: the decoder gets only blue, or `apply` says that the old receiver must be stopped. --control passes the
destination to the new receiver in a file of its own, before the old one is removed.
The old receiver sometimes wins a race for the version, so it is held up during the last apply. --no-pause leaves that out.
"""
import collections

import signal
import socket
import sys
import time

from apply_rig import (CONTROL, MONITOR, Show, colour_on_air, expect, finish, give_up, nodes_of, place, plain_show, png,
                       wait_for, with_real_output)


def colours(seconds):
    found, end = collections.Counter(), time.monotonic() + seconds
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as monitor:
        monitor.bind(("127.0.0.1", MONITOR))
        monitor.settimeout(2)
        while time.monotonic() < end:
            packet = monitor.recv(2048)
            if packet[1] & 0x80:
                found["red" if packet[-2] > 200 else "blue" if packet[-4] > 200 else "other"] += 1
    return dict(found)


def apply_or_give_up():
    status, said = s.apply(show)
    return give_up("a file was not applied") if status else said


show = with_real_output(plain_show(outputs=1))
show["stills"] = ["red.png", "blue.png"]
show["hub"][0]["receiver"][0]["name"] = "old"
destination = show["production"][0]["output"][0]["rtp"]
with Show(show, files={"red.png": png(255, 0, 0), "blue.png": png(0, 0, 255)}) as s:
    s.bring_up()
    s.take("p/real", "still/red.png")
    if not wait_for(lambda: colour_on_air() == "red", 10):
        give_up("the red still did not air")
    show["hub"][0]["receiver"].append(place(9, name="new"))
    destination["receiver"] = "h/old"
    s.write(show)
    s.must("secrets", "show.toml")
    apply_or_give_up()
    s.roles = nodes_of(show)
    s.start("h/new")
    if not wait_for(lambda: s.versions().get("h/new") == 2 and s.is_on_air(), 15):
        give_up("the new receiver did not start")
    time.sleep(3)
    destination["receiver"] = "h/new"
    if CONTROL:
        apply_or_give_up()
    del show["hub"][0]["receiver"][0]
    if "--no-pause" not in sys.argv:
        s.nodes["h/old"].send_signal(signal.SIGSTOP)
    said = apply_or_give_up()
    s.nodes["h/old"].send_signal(signal.SIGCONT)
    s.take("p/real", "still/blue.png")
    time.sleep(10)
    frames = colours(2)
    is_told = any("h/old" in line and "stop" in line for line in said.splitlines())
    expect("10 s later the decoder gets only blue frames",
           f"{frames} in 2 s; alarms {sorted({alarm[:2] for alarm in s.alarms()})}", set(frames) == {"blue"} or is_told)
finish()
