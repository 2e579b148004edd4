"""as-run.md: a search from before an ordered start is whole once two of the old routers run on their own disks.

Two of hub b's routers die, and `apply --force` moves its productions to hub c. Both come back on their own disks. For some productions
every search from before the move stays 503, though no row is missing. It is a race, so 30 productions move at once.
--control brings the routers back before the move."""
import time

from record_rig import CONTROL, Plant, expect, finish, give_up, routers, show_text, wait_for

A, B, C = map(routers, "abc")
nodes, names = ["v", "a/receiver", "a/desk", *A, *B, *C], [f"q{n}" for n in range(30)]


def text(seats):
    made = [{"name": name, "routers": A if name == "p" else seats, "outputs": ["o"], "deliver": ["a"], "delay_ms": 200, "window_ms": 60}
            for name in ["p", *names]]
    return show_text(nodes, made, top={"catalogue": {"routers": A}})


with Plant(text(B)) as plant:
    plant.found(*nodes)
    for name in names:
        plant.cut(name + "/o", "v/cam1")
    time.sleep(2), plant.end(*B[:2]), time.sleep(3)
    if CONTROL:
        plant.start(*B[:2]), wait_for(plant.is_live, 15), time.sleep(3)
    plant.apply(text(C), "--force")
    if not wait_for(plant.is_live, 15):
        give_up(plant.alarms())
    if not CONTROL:
        plant.start(*B[:2])
    wait_for(lambda: plant.call("/v1/as-run")[0] == 200, 20, 1)
    log = plant.call("/v1/as-run?partial=1")[1]
    expect("the log is whole", f"{sum(bool(cut['operator']) for cut in log['cuts'])} of 30 cuts, missing: {log['missing']}", not log["missing"])
finish()
