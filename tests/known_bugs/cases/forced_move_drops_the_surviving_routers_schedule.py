"""Two of a production's three routers are dead. The engineer gives it another hub's routers, takes the old hub out of the file,
and runs `apply --dry-run`. That asks for --restart, which "may cost frames", and says that the move "may lose its last acknowledged
switches", as for a start from the one router that is left. `apply --force --restart` then ends that router first, so the camera, every booking, the lock and the whole log are lost.

It passes if the camera, booking and lock are kept, or `apply` refuses, or the dry run says that they are lost.
--control: the old hub stays in the file."""
import sys
import time

from seats_rig import CONTROL, Plant, expect, finish, frame_now, give_up, production, routers, say, show_text, wait_for

EDGE, A, B = ["v", "b/receiver", "b/desk"], routers("a"), routers("b")


def text(nodes, seats):
    return show_text(EDGE + nodes, [production("p", seats, hub="b", deliver=["b"])], top={"catalogue": {"routers": B}})


with Plant(text(A + B, A), "b/desk") as plant:
    plant.found(*EDGE, *A, *B)
    plant.cut("p/out0", "v/cam1")
    plant.cut("p/out0", "v/cam3", frame=frame_now() + 50 * 3600)
    plant.must("lock", "p/out0")
    time.sleep(15)

    def state():
        output = plant.outputs()["p/out0"]
        return output["program"], [each["frame"] for each in output["bookings"]], output["locked_by"]

    before = state()
    if "--alive" not in sys.argv:
        plant.end(*A[:2])
    time.sleep(3)
    plant.write(text(A * CONTROL + B, B))
    say(warning := plant.run("apply", "show.toml", "--dry-run", "--restart")[1])
    refused, said = plant.run("apply", "show.toml", "--force", "--restart")
    say(said.split("Applied")[-1])
    if "Refused" in said:
        expect("a refusal", said, True)
        finish()
    if not wait_for(plant.is_live, 10):
        give_up(f"the production did not start: {plant.alarms()}")
    time.sleep(2)
    say(plant.run("as-run"))
    expect(f"{before}, or a dry run that says that they go", state(), state() == before or "loses the cameras" in warning)
    finish()
