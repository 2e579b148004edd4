"""One file replaces h/r3 by h/r4, whose machine then turns out not to be there. A file that puts h/r3 back, or names h/r5 instead,
is refused even with --force: "p is held by h/r4", which has never run and has no seat. --control keeps h/r4 in the file."""
import time

from apply_rig import CONTROL, Show, expect, finish, place, plain_show

show = plain_show()
show["production"][0]["routers"] = ["h/r1", "h/r2", "h/r3"]
with Show(show) as s:
    s.bring_up()
    routers = show["hub"][0]["router"]
    r3, routers[2] = routers[2], place(9, name="r4")
    show["production"][0]["routers"][2] = "h/r4"
    s.write(show), s.must("secrets", "show.toml"), s.must("apply", "show.toml", quiet=True), time.sleep(3)
    routers[2:] = [r3] + routers[2:] * CONTROL
    show["production"][0]["routers"][2] = "h/r3"
    if status := s.apply(show)[0]:
        status = s.apply(show, "--force")[0]
    expect("the change can be undone", status, status == 0)
finish()
