"""A take airs. A reload removes its camera, the desk restarts, and the client retries the take under the same name.

The retry should get the first answer or `unknown`, and not 400, which says that nothing changed. --control restarts nothing.
"""
import time

from clients_rig import CONTROL, Show, give_up, verdict, wait_for

with Show(productions='[[production]]\nname = "p"\noutputs = 1\n', cameras=3) as show:
    take = {"changes": {"p/out1": ["v/cam3"]}, "sender": "rundown", "sequence": 1, "pressed_frame": show.frame()}
    for body in (take, {"changes": {"p/out1": ["v/cam1"]}}):
        if show.api("/v1/takes", body).get("result") != "ack":
            give_up("a take was not acknowledged")
    time.sleep(2)
    show.reload(cameras=2)
    if not wait_for(lambda: len(show.api("/v1/show")["cameras"]) == 2, 10):
        give_up("the desk did not take the file")
    if not CONTROL:
        show.kill("h/desk")
        show.start("h/desk")
        if not wait_for(show.is_live, 10):
            give_up("the desk did not come back")
    status, answer = show.call("/v1/takes", take)
    verdict(status == 400, f"{status} {answer}")
