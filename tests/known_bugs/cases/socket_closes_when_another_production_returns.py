"""A token is for p and q. q ends, and a later file adds a new q. The token keeps p, but its WebSocket is closed.

With --control the new production is named r.
"""
import json
import re
import time

from clients_rig import CONTROL, Show, show_text, verdict

LATER = "r" if CONTROL else "q"


def productions(*names):
    return "".join(f'[[production]]\nname = "{name}"\noutputs = 1\n' for name in names)


with Show(productions=productions("p", "q")) as show:
    def apply(text, *more):
        with open(show.folder + "/new.toml", "w") as file:
            file.write(show_text(productions=text))
        return re.search(r"Applied as version (\d+)", show.must("apply", "new.toml", *more))[1]

    token = show.add_token("anna", "--production", "p", "--production", "q")
    version = apply(productions("p"))
    link = show.socket("/v1/events", token)
    apply(productions("p", LATER), "--edited-from", version)
    time.sleep(1)
    if link.closed:
        verdict(True, "the socket was closed")
    own, others = link.ask(*({"type": "take", "changes": {f"{name}/out1": ["v/cam2"]}} for name in ("p", LATER)))
    verdict("result" not in own or "result" in others, f"a take of p gets {json.dumps(own)}, and one of {LATER} {json.dumps(others)}")
