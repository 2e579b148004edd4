"""A hub has five routers, which are therefore the timekeepers. Three new ones are added, the production moves to them on air,
and the old five are switched off once `seat` names only new ones, as docs/moves.md allows. No timekeeper is left. After a
power cut at the three routers that hold everything, none gets show time, so nothing airs.

It passes if pictures are back within 20 s, or if `apply` said that the timekeepers must stay or move.
--control: one old router is left running."""
import signal
import time

from seats_rig import Air, CONTROL, Plant, expect, finish, give_up, production, routers, say, show_text, wait_for

EDGE, OLD, NEW = ["v", "a/receiver", "a/desk"], routers("a", 1, 2, 3, 4, 5), routers("a", 6, 7, 8)


def text(nodes, seats):
    return show_text(EDGE + nodes, [production("p", seats)])


with Plant(text(OLD, OLD[:3])) as plant, Air() as air:
    plant.found(*EDGE, *OLD)
    plant.cut("p/out0", "v/cam1")
    said = plant.apply(text(OLD + NEW, OLD[:3]))
    plant.start(*NEW)
    time.sleep(2)
    said += plant.apply(text(OLD + NEW, NEW))
    plant.wait_until_off(OLD)
    plant.end(*OLD[CONTROL:], by=signal.SIGTERM)
    time.sleep(8)
    if wait_for(air.showing, 5) != "v/cam1":
        give_up("the move cost the picture")
    say("alarms meanwhile:", sorted({alarm[1] for alarm in plant.alarms()}))
    plant.end(*NEW)
    time.sleep(1)
    plant.start(*NEW)
    time.sleep(1)
    showing = wait_for(air.showing, 20)
    expect("v/cam1 is back", f"{showing}; {sorted({alarm[:2] for alarm in plant.alarms() if alarm[0] in NEW})}",
           showing == "v/cam1" or "timekeeper" in said)
    finish()
