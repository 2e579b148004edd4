"""p moves from hub a to hub b, and takes the default catalogue along. Hub a is switched off, as docs/moves.md allows. Then one of
p's routers is changed within b. The default catalogue gives that router's seat to a/r1, which is off, so the move never ends:
`seats_differ` stands, and `status` says to leave the old router running. --control leaves hub a on."""
import signal

from apply_rig import API, CONTROL, Show, expect, finish, give_up, hub, plain_show, wait_for

show = plain_show()
show["hub"] = [hub("b", routers=4), hub("a", 11, api=API + 1)]
p = show["production"][0]
p["hub"] = "a"
with Show(show) as s:
    def has_moved():
        return "The seats of" not in s.run("status")[1]

    s.bring_up()
    p.update(hub="b", routers=["b/r1", "b/r2", "b/r3"])
    s.apply(show, quiet=True)
    if not wait_for(has_moved, 40):
        give_up("the first move did not end")
    if not CONTROL:
        s.end(*[name for name in s.nodes if name.startswith("a/")], by=signal.SIGTERM)
    p["routers"][2] = "b/r4"
    s.apply(show)
    is_done = wait_for(has_moved, 45)
    expect("the move ends", {alarm for alarm in s.alarms() if alarm[0] == "seats_differ"}, is_done)
finish()
