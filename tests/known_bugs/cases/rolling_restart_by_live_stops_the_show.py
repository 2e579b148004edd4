"""Docs/containers.md said to use /live for readiness, but a router is live before it votes. It now names /ready.

The routers' containers are replaced in turn, as a rolling update does it: the next goes when the last one's probe has
answered 200. LAG, in seconds, is the time that the orchestrator takes to act on that.
With --control it waits for `schedule_votes`, as docs/recovery.md says.
"""
import re
import os
import time

from site_rig import Contained
from upkeep_rig import CONTROL, ROUTERS, RTP, at, expect, finish, give_up, http_json, show_text, slot, wait_for

LAG = float(os.environ.get("LAG", 0.2))
with open(os.path.join(os.path.dirname(__file__), "../../../docs/containers.md")) as manual:
    PROBE = re.search(r"`(/\w+)` for (liveness and )?readiness", manual.read())[1]
text = show_text(receiver=f'metrics = "{at(RTP)}"', production="outputs = 3\ndelay_ms = 400\nslack_ms = 100")
for number in (1, 2, 3):
    text = text.replace(f'"{slot(number)}"', f'"{slot(number)}", metrics = "{at(RTP + number)}"')


def total(port, pattern):
    return sum(map(float, re.findall(rf"^framelock_{pattern}.* (\S+)$", str(http_json(port, "/metrics")[1]), re.M)))


with Contained() as plant:
    plant.found(text)
    time.sleep(6)
    REPEATS = r'output_frames_total\{[^}]*kind="(?!picture|skipped)'
    before = total(RTP, REPEATS)
    for number, router in enumerate(ROUTERS, 1):
        plant.stop(router)
        plant.start(router)
        if not wait_for(lambda: total(RTP + number, "schedule_votes") if CONTROL else http_json(RTP + number, PROBE)[0] == 200, 15):
            give_up(router + " is not ready")
        time.sleep(LAG)
        print(router, "is taken for ready, and its schedule_votes is", total(RTP + number, "schedule_votes"))
    time.sleep(6)
    repeats = total(RTP, REPEATS) - before
    restarts = plant.run("eng", "as-run").out.count('"restart"')
    expect("the production never stops", f"{repeats:.0f} repeats on 3 outputs, and {restarts} restart notices", restarts == 0 and repeats < 15)
    finish()
