"""switching.md: "A different command under a number that is still remembered is refused". It is obeyed if it is for another production. --control keeps to one."""
from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish

with Cluster(text_of([{"name": name, "outputs": 2} for name in "pq"])) as show:
    name = {"sender": "rundown", "sequence": 1}
    show.acked("/v1/takes", {"changes": {"p/out1": ["v/cam2"]}, **name})
    answer = show.api("/v1/takes", {"changes": {"p/out2" if CONTROL else "q/out1": ["v/cam3"]}, **name})
    expect("refused", answer, answer.get("result") == "refused")
finish()
