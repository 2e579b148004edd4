"""The registry restarts with nothing. Before the gateway's next heartbeat, a control system connects an input on another of the
gateway's interfaces, which changes the node's own record.

The registry should have the node, its device and its inputs again within a few heartbeats. --control leaves the connection out.
"""
import http.server
import json
import threading
import time

from connectors_rig import CONTROL, NMOS, NOW, Nmos, nmos_keys, own_network
from rig import HOST, at, camera_keys, expect, finish, only, output_keys, wait_for
from sound_rig import control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

own_network("10.9.0.1")
PARENTS = {"device": "node_id", "source": "device_id", "flow": "device_id", "sender": "device_id", "receiver": "device_id"}
held, beats = {}, []

class Registry(http.server.BaseHTTPRequestHandler):
    """IS-04's rules: 201 for what is new, 200 for an update, 400 with no parent, and 404 for an unknown node's heartbeat."""
    def log_message(self, *_): pass
    def answer(self, status):
        self.send_response(status); self.send_header("Content-Length", "2"); self.end_headers(); self.wfile.write(b"{}")
    def do_DELETE(self):
        self.answer(200 if held.pop(self.path.rsplit("/", 1)[1], None) else 404)
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "/health/" in self.path:
            self.answer(200 if self.path.rsplit("/", 1)[1] in held else 404)
            return beats.append(time.monotonic())
        kind, data = json.loads(body)["type"], json.loads(body)["data"]
        if kind != "node" and data[PARENTS[kind]] not in held:
            return self.answer(400)
        status, held[data["id"]] = 200 if data["id"] in held else 201, kind
        self.answer(status)

def text():
    venue = venue_keys([camera_keys(0), camera_keys(1)], **nmos_keys(registry=f"http://{at(NMOS[3])}"))
    return whole_text([venue], [hub_keys()], [output_keys()])

server = http.server.ThreadingHTTPServer((HOST, NMOS[3]), Registry)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Nodes(text()) as show:
    show.bring_up("v", *HUB)
    control("registered", "", wait_for(lambda: len(held) == 4 and beats, 15))
    count = len(beats)
    wait_for(lambda: len(beats) > count, 8)
    held.clear()
    if not CONTROL:
        node = Nmos("receivers")
        node.must(node.ids()["v/cam1"], {"transport_params": [{"interface_ip": "10.9.0.1"}], **NOW})
    wait_for(lambda: len(held) == 4, 25)
    print("alarms:", only(show.alarms(), "nmos"))
    expect("a node, a device and two inputs within 25 s", sorted(held.values()), len(held) == 4)
finish()
