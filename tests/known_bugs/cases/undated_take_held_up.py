"""Takes with no true date, in three cases; name some of them to run only those.

held:  the network holds an undated take for 3 s, in the middle of its request. It must not land on top of a newer cut.
fresh: a desk is stopped for 3 s. An undated take that came 50 ms before it went on is within its patience, and is owed a cut.
ahead: a press that is dated 5 s ahead changes nothing, and is owed `refused` or a 4xx, not `unknown`.
--control: each take has a true `pressed_frame`, a sender and a sequence.
"""
import json
import signal
import sys
import time

from clients_rig import CONTROL, Show, verdict, wait_for

cases = [word for word in sys.argv[1:] if not word.startswith("-")] or ["held", "fresh", "ahead"]
with Show(productions='[[production]]\nname = "p"\noutputs = 1\ncarry = "all"\n') as show:
    def take(camera, ahead=0):
        date = {"pressed_frame": show.frame() + ahead, "sender": camera[2:], "sequence": 1}
        return {"changes": {"p/out1": [camera]}, **(date if CONTROL else {})}

    wrong = []
    if "held" in cases:
        panel = show.socket()
        message = panel.framed(json.dumps({"type": "take", **take("v/cam2")}).encode())
        panel.link.sendall(message[:10])  # The rest is in a segment that is lost, and sent again much later.
        time.sleep(2)
        show.api("/v1/takes", {"changes": {"p/out1": ["v/cam3"]}, "sender": "other"})
        time.sleep(1)
        panel.link.sendall(message[10:])
        answer = panel.replies(1)[0]
        time.sleep(0.5)
        print("held:", answer["result"], "and on air:", program := show.output("p/out1")["program"])
        wrong += ["held"] * (program != ["v/cam3"])
    if "fresh" in cases:
        panel, fresh = show.socket(), take("v/cam4", ahead=147)
        show.nodes["h/desk"].send_signal(signal.SIGSTOP)
        time.sleep(2.95)
        panel.send({"type": "take", **fresh})
        time.sleep(0.05)
        show.nodes["h/desk"].send_signal(signal.SIGCONT)
        answer = panel.replies(1)[0]
        print("fresh:", answer["result"], answer.get("reason"))
        wrong += ["fresh"] * (answer["result"] != "ack")
    if "ahead" in cases:
        wait_for(show.is_live, 5)
        answer = show.api("/v1/takes", {**take("v/cam5"), "pressed_frame": show.frame() + (0 if CONTROL else 250)})
        print("ahead:", answer.get("result"), answer.get("reason"))
        wrong += ["ahead"] * (answer.get("result") == "unknown")
    verdict(wrong, f"wrong: {wrong or 'none'}")
