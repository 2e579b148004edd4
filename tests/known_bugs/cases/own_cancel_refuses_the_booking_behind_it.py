"""A program follows docs/api.md: "Send `pressed_frame` with every take", and dates nothing else.

It moves a booking: on one socket, a cancel of the old one and then the new one. A proxy between it and the desk holds the
bytes for 1.5 s, as TCP does in a drop-out. Both must be acknowledged, in that order: no newer command exists.
--control: the proxy holds them for 0.5 s.
"""
import socket
import threading
import time

from clients_rig import API, CONTROL, Show, WebSocket, verdict

HOLD = 0.5 if CONTROL else 1.5


def carry(source, sink, is_outward):
    while data := source.recv(65536):
        if is_outward and holding.is_set():
            time.sleep(HOLD)
        sink.sendall(data)


with Show() as show:
    holding, (near, far), desk = threading.Event(), socket.socketpair(), show.connect(timeout=None)
    for ends in (far, desk, True), (desk, far, False):
        threading.Thread(target=carry, args=ends, daemon=True).start()
    program, wrong = WebSocket(near, API, "/v1/commands", show.token, True), 0
    for output in "p/out1", "p/out2", "p/out3":
        at = show.frame() + 30000
        old, = program.ask({"type": "take", "changes": {output: ["v/cam3"]}, "frame": at, "pressed_frame": show.frame()})
        holding.set()
        replies = program.ask({"type": "cancel", "production": "p", "booking": {key: old[key] for key in ("sender", "sequence")}},
                              {"type": "take", "changes": {output: ["v/cam3"]}, "frame": at + 500, "pressed_frame": show.frame()})
        holding.clear()
        time.sleep(0.5)
        print([f"{reply['result']} {reply.get('reason', '')}" for reply in replies], len(show.output(output)["bookings"]), "booked")
        wrong += replies[1]["result"] != "ack"
    threading.excepthook = lambda _: None
    verdict(wrong, f"{wrong} of 3 bookings were refused behind their own cancel")
