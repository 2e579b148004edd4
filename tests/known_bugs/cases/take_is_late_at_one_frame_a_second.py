"""At one frame a second, a desk is stopped for 1.85 s under `framelock take`, at four points of the frame.

Each is past its second of patience, and should be refused. --control has 50 frames a second.
"""
import signal
import threading
import time

from clients_rig import CONTROL, Show, verdict

with Show(fps="50" if CONTROL else "1", productions='[[production]]\nname = "p"\noutputs = 1\ncarry = "all"\n') as show:
    obeyed = 0
    time.sleep(2)
    for phase in (0.18, 0.25, 0.4, 0.6):
        time.sleep(1 + (phase - time.time()) % 1)
        desk = show.nodes["h/desk"]
        desk.send_signal(signal.SIGSTOP)
        threading.Timer(1.85, desk.send_signal, [signal.SIGCONT]).start()
        obeyed += show.cli("take", "p/out1", "v/cam2").returncode == 0
        time.sleep(1.5)
    verdict(obeyed, f"{obeyed} of 4 were obeyed")
