"""v/receiver at a shared venue serves only the production q. A token for p alone reads /v1/history about it.

/v1/status leaves that node out, so naming it should get 403. --control asks about a hidden receiver in the hub.
"""
import json
import time

from connectors_rig import CONTROL, text_of
from rig import expect, finish
from sound_rig import control
from twins_rig import HUB, Nodes, ROUTERS, hub_keys, place, venue_keys

def production(name, deliver):
    return {"name": name, "routers": ROUTERS, "venues": ["v"], "output": [{"name": "out", "initial": "v/cam1", "deliver": [deliver]}]}

hubs = [hub_keys(), {"name": "g", "receiver": place(2)}]
text = text_of([venue_keys(2, receiver=place(1))], hubs, [production("p", "h"), production("q", "v"), production("r", "g")])
node = "g/receiver" if CONTROL else "v/receiver"
with Nodes(text) as show:
    scoped = show.new_token("anna", "--production", "p")
    for name in ("v/receiver", "g/receiver"):
        show.nodes[name] = show.spawn([show.binary, "receiver", "show.toml", name], name.replace("/", "-") + ".log")
    show.bring_up("v", *HUB)
    time.sleep(7)
    show.token = scoped
    status = json.dumps(show.api("/v1/status?metric=none"))
    control("/v1/status hides the node", node not in status, node not in status and "h/receiver" in status)
    for query in (f"node={node}&peer=h/r1", f"node=h/r1&peer={node}"):
        answer = show.api("/v1/history?" + query)
        expect(f"403 for {query}", json.dumps(answer)[:160], "may not see" in answer.get("error", ""))
finish()
