"""A show's only production moves on air from hub a to hub b, so each of hub a's routers loses its last production. docs/moves.md
says that the catalogue then leaves them, and that they may be switched off once `seat` names only the new ones. The catalogue
keeps one of them for ever, with no alarm. If hub a is switched off all the same, the next router that stops takes the catalogue
down.

It passes if `seat` names none of the old routers within 40 s. --control: it moves to three other routers of hub a."""
import signal
import time

from seats_rig import CONTROL, Plant, expect, finish, production, routers, say, show_text, wait_for

EDGE, OLD = ["v", "a/receiver", "a/desk"], routers("a")
NEW = routers("a", 4, 5, 6) if CONTROL else routers("b")


def text(seats):
    return show_text(EDGE + OLD + NEW, [production("p", seats, deliver=["a"])])


with Plant(text(OLD)) as plant:
    plant.found(*EDGE, *OLD, *NEW)
    say(plant.apply(text(NEW)))
    has_left = wait_for(lambda: (seats := plant.seats()) and not set().union(*seats.values()) & set(OLD), 40, 0.5)
    expect("`seat` names only new routers", plant.seats(), has_left)
    if not has_left:
        plant.end(*OLD, by=signal.SIGTERM)
        time.sleep(3)
        plant.end(min(plant.seats()["catalogue"] & set(NEW)))
        time.sleep(3)
        status, said = plant.run("show")
        say("with hub a off and one new router down, `show` exits", status, [line for line in said.splitlines() if "catalogue" in line])
    finish()
