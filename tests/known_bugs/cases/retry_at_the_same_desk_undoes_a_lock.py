"""A dated, numbered unlock and preview are lost with their connection. On an older socket to the same desk, 3 s later, a newer undated lock
and preview are acknowledged, and then the client retries the old two. They should give way. On out0 the newer have no number;
on out1 they are numbered, under a second sender. --control sends the retries on a socket of their own."""
import time

from rig import expect, finish, give_up
from small_show import CONTROL, NAMES, CommandSocket, small_text, words
from twins_rig import Nodes

with Nodes(small_text()) as show:
    show.bring_up(*NAMES)
    link = CommandSocket(show.token)
    time.sleep(1.5)
    pressed = show.api("/v1/clock")["frame"]
    time.sleep(3)
    for place, output in enumerate(("p/out0", "p/out1")):
        for number, (newer, older) in enumerate((
                ({"type": "lock", "output": output, "locked": True}, {"locked": False}),
                ({"type": "preview", "changes": {output: ["v/cam4"]}}, {"changes": {output: ["v/cam3"]}})), 1 + 2 * place):
            own = {"sender": "panel2", "sequence": number} if place else {"sender": "panel"}
            if link.answer(link.send(**newer, **own))["result"] != "ack":
                give_up("the newer command")
            way = CommandSocket(show.token) if CONTROL else link
            retry = way.answer(way.send(**{**newer, **older}, sender="panel", sequence=number, pressed_frame=pressed))
            time.sleep(0.5)
            state = show.api("/v1/outputs")["outputs"][place]
            expect(f"{output}: the newer {newer['type']} stands", f"retry: {words(retry)}; locked by {state['locked_by']}, preview {state['preview']}",
                   retry["result"] == "refused")
finish()
