"""A sender's held-up preview (number 2) replaces its newer one (3) if that had only_own, and the take of the preview airs the older camera.
--control leaves only_own out."""
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, give_up
with Cluster(text_of([{"name": "p", "outputs": 1, "carry": "all"}])) as show:
    own = {} if CONTROL else {"only_own": True}
    preview = lambda n, cam, **more: show.api("/v1/previews", {"changes": {"p/out1": [cam]}, "sender": "panel", "sequence": n, **more})
    if [preview(1, "v/cam4").get("result"), preview(3, "v/cam3", **own).get("result")] != ["ack"] * 2: give_up("no ack")
    older = preview(2, "v/cam2", **own)
    show.acked("/v1/takes", {"preview": ["p/out1"], "sender": "panel", "sequence": 4}); time.sleep(1)
    program = show.outputs()["p/out1"]["program"]
    expect("v/cam3 airs", f"{program}; the older preview got {older['result']}", program == ["v/cam3"])
finish()
