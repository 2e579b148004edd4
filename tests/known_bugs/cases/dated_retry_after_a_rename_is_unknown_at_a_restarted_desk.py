"""switching.md: every copy of a command, "through any desk, gets the first answer", and "a new show file does not change the answer". A camera is renamed after a dated
take of it, and a desk then restarts. There the retry gets `unknown`, with every router running. --control leaves the desk running."""
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, give_up, wait_for


def text(name):
    return text_of([{"name": "p", "outputs": 1}], [{"name": "v", "camera": [{"name": "a"}, {"name": name, "id": "b"}]}])


with Cluster(text("b")) as show:
    take = {"changes": {"p/out1": ["v/b"]}, "sender": "rundown", "sequence": 1, "pressed_ms": show.clock()["ms"]}
    first = show.acked("/v1/takes", take)
    status, said = show.apply(text("c"))
    if not CONTROL:
        show.kill("h/desk2")
        show.start("h/desk2")
    time.sleep(4)
    if status or not wait_for(show.is_live, 15):
        give_up(said)
    retry = show.api("/v1/takes", take, desk="h/desk2")
    expect(first, retry, retry == first)
finish()
