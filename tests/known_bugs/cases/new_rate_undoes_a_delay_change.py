"""A lower `fps` silently undoes a production's earlier `delay_change`.

The delay is changed on air from 600 to 200 ms, as docs/deploying.md says, and the line stays in the file ("you may write it as delay_ms").
Later `fps` goes from 50 to 25. It passes if the delay is still 200 ms, or if the file is refused. --control goes to 60."""
import socket
import struct
import time

from clock_rig import EDGE
from record_rig import (CONTROL, MONITOR, Plant, expect, finish, frame_now, give_up, production, routers, say,
                        show_text, wait_for)

ROUTERS = routers("a")
def text(fps="50", **more): return show_text(EDGE + ROUTERS, [production("p", ROUTERS, delay_ms=600, **more)], fps=fps)


def playout_ms():
    """From the capture time in the output's RTP timestamps, until they arrive."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.bind(("127.0.0.1", MONITOR)), link.settimeout(10)
        stamps = [(struct.unpack_from("!I", link.recv(2048), 4)[0], time.time()) for _ in range(20)]
    return min((int((at + 37) * 90000) - stamp) % 2**32 // 90 for stamp, at in stamps)


with Plant(text()) as plant:
    plant.found(*EDGE, *ROUTERS)
    first, change = playout_ms(), {"frame": frame_now() + 150, "delay_ms": 200}
    plant.apply(text(delay_change=change)), time.sleep(9)
    before = playout_ms()
    if not 380 < first - before < 420:
        give_up(f"playout went from {first} to {before} ms")
    plant.write(text("60" if CONTROL else "25", delay_change=change))
    say("check:", plant.run("check", "show.toml")[0])
    status, said = plant.run("apply", "show.toml", "--restart")
    say(said), time.sleep(4), wait_for(plant.is_live, 20), time.sleep(2)
    after = playout_ms()
    expect(f"playout stays about {before} ms after capture", after, abs(after - before) < 50)
    finish()
