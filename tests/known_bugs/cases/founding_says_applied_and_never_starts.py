"""`apply --new` prints "Applied as version 1" and exits 0, but the show never starts.

The nodes are started on a copy of the file. The engineer then corrects `fps` in his own, and founds the show. The desk
restarts for version 1 in the middle of the founding, and nobody finishes it. Right: the show goes on air by itself, or
`apply --new` fails and a second try starts it. --control adds a camera in place of the new rate.
"""
from apply_rig import CONTROL, Show, expect, finish, give_up, plain_show, wait_for

show = plain_show()
with Show(show) as s:
    s.start()
    if not wait_for(lambda: s.call("/v1/clock")[0] == 200, 20):
        give_up("the desk did not start")
    if CONTROL:
        show["venue"][0]["cameras"].append("cam4")
    else:
        show["video"]["fps"] = "25"
    s.write(show)
    for _ in range(3):
        status, said = s.run("apply", "--new", "show.toml")
        print(f"{said}\nexit status {status}")
        if status == 0:
            break
    is_up = wait_for(s.is_on_air, 20)
    expect("the new show is on air", f"on air: {bool(is_up)}; {sorted({alarm[:2] for alarm in s.alarms()})}", is_up)
finish()
