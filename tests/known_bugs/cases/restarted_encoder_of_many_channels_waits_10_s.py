"""A restarted encoder "airs after 250 ms if the old port is closed". One machine encodes 16 cameras, and restarts on new ports.
It has no firewall. But Linux answers for only six closed ports at once, and then one a second, so most cameras stay frozen for seconds.

The machine is a network namespace behind a veth pair, so this needs root. With --control its `icmp_ratelimit` is 0.
"""
import contextlib
import subprocess
import sys
import time

from essence_rig import CONTROL, INPUTS, JPEG, Monitors, Show, conclude, give_up, now_frame, plain_show, venue

GATEWAY, MACHINE, NAMES = "198.18.7.1", "198.18.7.2", [f"c{n}" for n in range(16)]
ENCODER = f"""
import socket, time
from essence_rig import *
all = [(Source("", "picture", n + 1, INPUTS + n, [], size=1000), socket.socket(type=socket.SOCK_DGRAM)) for n in range({len(NAMES)})]
for frame in range(now_frame() + 2, now_frame() + 3000):
    time.sleep(max(0, frame / 50 + 0.002 - tai()))
    for source, link in all:
        for _, packet in source.packets(frame, 50):
            link.sendto(packet, ("{GATEWAY}", source.port))
"""
monitors = Monitors()
KEYS = plain_show([venue("v", [{"name": name, "rtp": f"{GATEWAY}:{INPUTS + n}", "format": JPEG} for n, name in enumerate(NAMES)])],
                  [{"name": name, "format": JPEG, "initial": "v/" + name, "rtp": {"to": monitors.to(name)}} for name in NAMES])


@contextlib.contextmanager
def running(*words):
    process = subprocess.Popen(words)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


with running("unshare", "-n", "sleep", "100") as machine, monitors, Show(KEYS) as show:
    time.sleep(0.5)
    there = f"nsenter -t {machine.pid} -n "
    for line in [f"ip link add fl{INPUTS} type veth peer name far netns {machine.pid}", f"ip addr add {GATEWAY}/30 dev fl{INPUTS}",
                 f"ip link set fl{INPUTS} up", there + f"ip addr add {MACHINE}/30 dev far", there + "ip link set far up",
                 *[there + "sysctl -q net.ipv4.icmp_ratelimit=0"] * CONTROL]:
        if subprocess.run(line.split()).returncode:
            give_up("this needs root: " + line)
    encoder = [*there.split(), sys.executable, "-c", ENCODER]
    with running(*encoder):
        show.bring_up()
        monitors.wait_on_air(*NAMES)
        first = now_frame()
    with running(*encoder):
        time.sleep(3)
        standing = show.alarm_kinds()
        time.sleep(9)
        frozen = sorted(sum(each.repeat for each in monitors.pictures(name) if each.frame >= first) / 50 for name in NAMES)
    conclude(frozen[-1] < frozen[0] + 2, f"seconds for which each camera froze: {frozen}; alarms {standing}")
