"""Hub b is a standby, whose routers are switched off. Hub a dies with all three of a production's routers. Hub b is switched on,
and the production is forced onto it, so its output goes back to its initial camera. An operator cuts later. Then hub a returns,
and its log is copied. The log now passes for whole, but has no notice of the restart: it says that hub a's last camera stayed
on air until the next cut, though the initial camera aired.

It passes if the log's last row before an aired frame names the camera that aired, or if the log says that it is not whole.
--control: hub b's routers run throughout."""
import signal
import time

from seats_rig import Air, CONTROL, Plant, expect, finish, give_up, production, routers, say, show_text, toml, wait_for

EDGE, OLD, NEW = ["v", "b/receiver", "b/desk"], routers("a"), routers("b")


def text(seats):
    return show_text(EDGE + OLD + NEW, [production("p", seats, hub="b", deliver=["b"])], top={"catalogue": {"routers": OLD}})


with Plant(text(OLD), "b/desk") as plant, Air() as air:
    plant.found(*EDGE, *OLD, *NEW)
    if not CONTROL:
        plant.end(*NEW, by=signal.SIGTERM)
    first = plant.cut("p/out0", "v/cam2")
    time.sleep(10)
    plant.end(*OLD)
    time.sleep(4)
    plant.write(text(NEW).replace(f"routers = {toml(OLD)}", f"routers = {toml(NEW)}"))
    if not CONTROL:
        plant.start(*NEW)
        time.sleep(3)
    say(plant.must("apply", "show.toml", "--force"))
    if not wait_for(air.showing, 15):
        give_up(f"the production is not back: {plant.alarms()}")
    time.sleep(3)
    frame, camera = [each for each in air.aired[0] if each[1] is not None][-1]
    time.sleep(1)
    plant.cut("p/out0", "v/cam3")
    time.sleep(2)
    plant.start(*OLD)
    wait_for(lambda: plant.call("/v1/as-run")[0] == 200, 40, 1)
    time.sleep(5)
    status, answer = plant.call("/v1/as-run")
    say(plant.run("as-run")[1])
    say("the initial camera came back at frame", next(at for at, shown in air.aired[0] if shown == 0 and at > first))
    before = [row for row in answer.get("cuts", []) if row["frame"] <= frame]
    expect(f"the log says that frame {frame} showed v/cam{camera}", (status, before[-1:]),
           status == 503 or before and before[-1]["cameras"] == [f"v/cam{camera}"])
    finish()
