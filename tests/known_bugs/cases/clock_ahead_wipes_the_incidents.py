"""A start on clocks that are a year ahead deletes every incident within seconds.

A router crashes, which makes an incident. The show is then started for a few seconds on wrong clocks, which are put right as docs/clocks.md
says. It passes if that incident, minutes old, is still listed. --control has the clocks two hours ahead."""
import json
import time

from clock_rig import DAY, EDGE, HOUR, TimedPlant
from record_rig import CONTROL, expect, finish, give_up, routers, say, show_text

ROUTERS = routers("a")
def incidents(): return {(each["kind"], each["start"]): each for each in plant.call("/v1/incidents?limit=5000&since=2020-01-01T00:00:00Z")[1].get("incidents", [])}


with TimedPlant(show_text(EDGE + ROUTERS, [{"name": "p", "routers": ROUTERS, "outputs": ["o"]}], cameras=1)) as plant:
    plant.found(*EDGE, *ROUTERS), time.sleep(7)
    plant.end("a/r3"), time.sleep(6), plant.start("a/r3"), time.sleep(15)
    before = {key: each for key, each in incidents().items() if "a/r3" in json.dumps(each)}
    if not before:
        give_up(f"no incident: {plant.call('/v1/incidents')}")
    say([str(each)[:300] for each in before.values()])
    plant.reboot(ahead=2 * HOUR if CONTROL else 365 * DAY), plant.be_live(), time.sleep(8)
    plant.reboot(ahead=0), plant.order("p"), time.sleep(8)
    lost = before.keys() - incidents().keys()
    expect(f"all {len(before)} incidents from before", f"{len(lost)} are gone; complete: {plant.call('/v1/incidents')[1].get('complete')}", not lost)
    finish()
