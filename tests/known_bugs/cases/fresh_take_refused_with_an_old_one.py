"""A desk is stopped for 3 s. One undated take reaches it as it stops, and another, on the same socket, 50 ms before it goes on.

The second is within its patience, and should be obeyed. --control sends only the second.
"""
import signal
import time

from clients_rig import CONTROL, Show, give_up, verdict

with Show(productions='[[production]]\nname = "p"\noutputs = 2\ncarry = "all"\n') as show:
    panel = show.socket()
    show.nodes["h/desk"].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    if not CONTROL:
        panel.send({"type": "take", "id": "old", "changes": {"p/out1": ["v/cam3"]}})
    time.sleep(2.85)
    sent = time.monotonic()
    panel.send({"type": "take", "id": "fresh", "changes": {"p/out2": ["v/cam4"]}})
    time.sleep(0.05)
    show.nodes["h/desk"].send_signal(signal.SIGCONT)
    answer = {reply["id"]: reply for reply in panel.replies(1 if CONTROL else 2)}["fresh"]
    if answer["result"] != "ack" and answer["_at"] - sent > 0.9:
        give_up("the machine stalled")
    verdict(answer["result"] != "ack", f"{answer['result']} {answer.get('reason')}")
