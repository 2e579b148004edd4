"""`follows` is changed on air. The follower keeps its old leader's bookings, misses the new leader's on the same frame, and gets
the new leader's later booking refused. With --control the old leader has no bookings."""
from control_rig import CONTROL, Cluster, text_of
from rig import camera_keys, expect, finish, give_up, output_keys, wait_for
def text(follows):
    clean = {**output_keys(1, name="clean"), "follows": follows}
    del clean["initial"]
    return text_of([{"name": "p", "output": [output_keys(0, name="main"), clean, output_keys(2, name="other")], "carry": "all"}],
                   [{"name": "v", "camera": [camera_keys(n) for n in range(4)]}])
with Cluster(text("main")) as show:
    due = show.clock()["frame"] + 400
    for frame in [] if CONTROL else [due, due + 5000]:
        show.acked("/v1/takes", {"changes": {"p/main": ["v/cam1"]}, "frame": frame})
    show.acked("/v1/takes", {"changes": {"p/other": ["v/cam3"]}, "frame": due})
    if show.apply(text("other"))[0] or show.clock()["frame"] > due - 50: give_up("no apply")
    wait_for(lambda: show.clock()["frame"] > due + 40, 15)
    got = [show.outputs()[name]["program"] for name in ("p/other", "p/clean")]
    expect("leader and follower on v/cam3", got, got[0] == got[1])
    answer = show.api("/v1/takes", {"changes": {"p/other": ["v/cam2"]}, "frame": due + 5000})
    expect("the new leader can be booked", answer.get("reason"), answer["result"] == "ack")
finish()
