"""No fault. Venue w is 80 ms away, v is 5 ms away, and the delay is 400 ms. On one socket:

cancel   a cold take on out1, then a cancel of a booking on out2. The cancel comes 560 ms before the booking airs, and
         the manual asks for 5 + 400 + the lead. It must be acknowledged, and the booking must not air.
exact    a cold take on out1, then an exact take of a warm camera on out1, 160 ms ahead. It must get its frame.
booking  a near booking of a cold camera, then a live take of a warm one. "A booking does not hold up its sender's later takes."
--control: the first command of each pair goes on another socket, under another sender.
"""
import time

from clients_rig import CONTROL, Show, verdict

DELAY = 20  # Frames.


def take(output, camera, **more):
    return {"type": "take", "changes": {f"p/out{output}": [camera]}, **more}


def pair(first, second):
    sent = time.monotonic()
    if CONTROL:
        other.send({**first, "sender": "other"})
        (answer,), (cold,) = panel.ask(second), other.replies(1)
    else:
        cold, answer = panel.ask(first, second)
    if cold.get("result") != "ack":
        print("  (the cold take itself:", cold.get("reason"), ")")
    return answer, answer["_at"] - sent


with Show(relay=True, second_venue="w", cameras=3, delay_ms=80,
          productions='[[production]]\nname = "p"\noutputs = 3\ndelay_ms = 400\n') as show:
    show.relay.fate = lambda *ends: 0.08 if "w" in ends else 0.005 if "v" in ends else 0
    panel, other = show.socket(), show.socket()
    panel.ask(take(3, "v/cam1"), {"type": "preview", "changes": {"p/out3": ["v/cam2"]}})
    time.sleep(5)
    wrong = {"cancel": 0, "exact": 0, "booking": 0}
    for kind in list(wrong) * 3:
        panel.ask(take(1, "v/cam1"), take(2, "v/cam3"))
        time.sleep(2)
        now, aired = show.frame(), ""
        if kind == "cancel":
            panel.ask(take(2, "v/cam2", frame=now + 50))
            while show.frame() < now + 50 - 8:
                time.sleep(0.003)
            answer, took = pair(take(1, "w/cam2"), {"type": "cancel", "output": "p/out2", "frame": now + 50})
        elif kind == "exact":
            answer, took = pair(take(1, "w/cam3"), take(1, "v/cam2", frame=now - DELAY + 8))
        else:
            answer, took = pair(take(1, "w/cam4", frame=now - 2), take(1, "v/cam2"))
        time.sleep(1)
        if kind == "cancel":
            aired = f"; out2 shows {show.output('p/out2')['program']}, and had v/cam3"
        print(f"{kind}: {answer['result']} {answer.get('reason', '')} after {took * 1000:.0f} ms{aired}")
        wrong[kind] += answer["result"] != "ack" or (kind == "booking" and took > 0.15)
    verdict(max(wrong.values()) >= 2, f"wrong, of 3 each: {wrong}")
