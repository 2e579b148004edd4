"""The production `match` is removed on air, and then the venue that it showed. Later a production of that name is added for
another venue, with `initial` on one of that venue's cameras. `check --from` allows each step.

It must go on air on its initial camera, after an order if it asks for one, and the log must not hold a cut that never aired.
With --control the new production has another name.
"""
import time

from connectors_rig import CONTROL, text_of
from operator_rig import Plant, place, say
from rig import expect, finish, give_up, wait_for
from twins_rig import HUB, hub_keys

NAME = "final" if CONTROL else "match"


def text(venues, **matches):
    sites = [{"name": name, **place({"studio": 0, "lyon": 1, "porto": 2}[name]), "cameras": 3} for name in ["studio", *venues]]
    productions = [{"name": "news", "venues": "studio", "outputs": 1}]
    productions += [{"name": name, "venues": venue, "output": [{"name": "out1", "initial": f"{venue}/cam1"}]}
                    for name, venue in matches.items()]
    return text_of(sites, [hub_keys()], productions)


def change(new, may_refuse=False):
    def refused(why):
        if not may_refuse:
            give_up(why)
        expect("a refusal will do", why, True)
        finish()

    status, words = show.check_from(new)
    if status:
        refused(words)
    show.must("secrets", "new.toml")
    show.write(new)
    show.reload()
    time.sleep(2)
    if "show_refused" in show.kinds():
        refused(show.alarms())


with Plant(text(["lyon"], match="lyon")) as show:
    show.start("studio", "lyon", *HUB)
    show.wait_live()
    anna = show.new_token("anna", "--production", "match")
    time.sleep(1)
    show.take("match/out1", "lyon/cam2", token=anna)
    booked = show.take("match/out1", "lyon/cam3", frame=show.frame() + 50 * 9, token=anna)["frame"]
    show.acked("/v1/locks", {"output": "match/out1", "locked": True}, token=anna)
    change(text(["lyon"]))
    show.stop("lyon")
    change(text([]))
    if show.frame() > booked - 50:
        give_up("the removal took too long")
    wait_for(lambda: show.frame() > booked + 50, 15)

    change(text(["porto"], **{NAME: "porto"}), may_refuse=not CONTROL)
    show.start("porto")
    time.sleep(3)
    if "start_needs_order" in show.kinds():
        show.must("start", NAME)
    time.sleep(5)
    output = show.outputs()[f"{NAME}/out1"]
    say("alarms:", show.kinds(), " locked by:", output["locked_by"])
    expect("it is on air, on porto/cam1", (output["program"], output["air"]),
           output["program"] == ["porto/cam1"] and output["air"]["state"] == "on_air")
    ghosts = [(row["frame"], row["cameras"], row["operator"]) for row in show.log()[1] if int(row["frame"]) == booked]
    expect("the log has no cut from when the production did not exist", ghosts, not ghosts)
finish()
