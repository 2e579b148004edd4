"""Hub a loses power and its production is forced to hub b. Then hub b is lost, and hub a comes back whole.
It airs, but answers every take `unknown` under schedule_superseded, and no documented order ends that. --control makes no forced move."""
import time

from known_rig import Air, CONTROL, Plant, expect, finish, in_two_hubs, routers, say, show_text
A, B = routers("a"), routers("b")
a, b = [*A, "a/receiver", "a/desk"], [*B, "b/receiver", "b/desk"]
nodes = ["v", *a, *b]
text = lambda seats: show_text(nodes, [in_two_hubs(seats)], top={"catalogue": {"routers": seats}})
with Air() as air, Plant(text(A)) as plant:
    plant.found(*nodes); plant.settle(A)
    plant.cut("p/out0", "v/cam1"); time.sleep(1)
    plant.end(*a); time.sleep(4)
    if not CONTROL:
        plant.desk = "b/desk"
        plant.apply(text(B), "--force"); plant.settle(B); plant.cut("p/out0", "v/cam2"); time.sleep(1)
    plant.end(*b); plant.start(*a); plant.desk = "a/desk"
    def works(after):
        time.sleep(5)
        answer = plant.call("/v1/takes", {"changes": {"p/out0": ["v/cam3"]}})[1]; time.sleep(1)
        say(after, "| take:", answer.get("result"), answer.get("reason"), "| on air:", air.showing(), plant.kinds())
        return answer.get("result") == "ack" and air.showing() == "v/cam3"
    ok = works("hub a is back")
    plant.write(text(A))
    for words in (["start", "p"], ["apply", "show.toml", "--force"], ["apply", "show.toml", "--force", "--start-catalogue"], ["start", "p"]):
        ok = ok or works((words, plant.run(*words)))
    if not ok:
        plant.end(*a, "v"); plant.start(*a, "v"); ok = works("every node restarted") or works(plant.run("start", "p"))
    expect("a take airs, at least after an order", ok, ok)
finish()
