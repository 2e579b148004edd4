"""switching.md: `refused` "changed nothing, and never will". A booking by timecode is acknowledged, and `fps` is raised. Its undated retry is refused, and the booking stands.
--control retries a live take."""
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, give_up, wait_for


def text(fps):
    return text_of([{"name": "p", "outputs": 1}], video={"fps": fps})


with Cluster(text("50")) as show:
    when = {} if CONTROL else {"timecode": time.strftime("%H:%M:%S:00", time.gmtime(time.time() + 600))}
    take = {"changes": {"p/out1": ["v/cam2"]}, "sender": "rundown", "sequence": 1, **when}
    show.acked("/v1/takes", take)
    status, said = show.apply(text("60"), "--restart")
    time.sleep(4)
    if status or not wait_for(show.is_live, 15):
        give_up(said)
    answer = show.api("/v1/takes", take)
    expect("ack", f"{answer}, with {len(show.outputs()['p/out1']['bookings'])} booking", answer.get("result") == "ack")
finish()
