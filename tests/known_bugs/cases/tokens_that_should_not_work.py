"""Tokens that work when they should not, in three cases; name some of them to run only those.

deleted:  a token's entry is deleted from tokens.json. It must stop working, or an alarm must say that it still does.
fallback: tokens.json has an operator named "fallback", as an older release allowed. The log must tell its cuts from automatic ones.
break:    two hubs each run a production, and are cut off from each other. A token is withdrawn at one, and must not cut at the other.
--control: the token is withdrawn by the command; the name is another; the hubs can talk.
"""
import hashlib
import shutil

import clients_rig
import json
import os
import subprocess
import sys
import time

from clients_rig import API, API2, BASE, BINARY, CONTROL, FRONT, HOST, PORTS, ROUTERS, Show, give_up, verdict, wait_for

cases = [word for word in sys.argv[1:] if not word.startswith("-")] or ["deleted", "fallback", "break"]
TAKE, wrong = {"changes": {"p/out1": ["v/cam7"]}}, []


def edit_file(show, edit):
    path = os.path.join(show.folder, "secrets", "tokens.json")
    with open(path) as file:
        entries = edit(json.load(file))
    with open(path, "w") as file:
        json.dump(entries, file)
    time.sleep(3)


with Show() as show:
    if "deleted" in cases:
        anna = show.add_token("anna", "--production", "p")
        if CONTROL:
            show.must("token", "withdraw", "anna")
        edit_file(show, lambda entries: [entry for entry in entries if entry.get("operator") != "anna"])
        status = show.call("/v1/takes", TAKE, token=anna)[0]
        alarms = [alarm["kind"] for alarm in show.api("/v1/status?metric=none")["alarms"] if "token" in alarm["kind"]]
        print(f"deleted: anna's take gets {status}; alarms: {alarms}")
        wrong += ["deleted"] * (status == 200 and not alarms)
    if "fallback" in cases:
        token = "fl_" + os.urandom(24).hex()
        old = {"operator": "bob" if CONTROL else "fallback", "productions": ["p"], "supervisor": False,
               "sha256": hashlib.sha256(token.encode()).hexdigest()}
        edit_file(show, lambda entries: entries + [old])
        status = show.call("/v1/takes", TAKE, token=token)[0]
        time.sleep(2)
        cuts = show.api("/v1/as-run?operator=fallback")["cuts"]
        print(f"fallback: the take gets {status}; a search for automatic cuts finds {len(cuts)}")
        wrong += ["fallback"] * bool(cuts)

if "break" in cases:
    PORTS.clear()  # One path, so that nine nodes and their fronts fit: each has 4 ports.
    NODES = ["v", *ROUTERS, "h/receiver", "h/desk", "far/r1", "far/r2", "far/r3", "far/receiver", "far/desk"]
    PORTS.update({node: 4 * n for n, node in enumerate(NODES)})
    clients_rig.NODE_PORTS = 4

    def place(node):
        return f'address = "{HOST}:{BASE + PORTS[node] + FRONT}"\nbind = "{HOST}:{BASE + PORTS[node]}"\nworkers = 1\n'

    class TwoHubs(Show):
        def start(self, name):
            """The far hub has a folder of its own, with the tokens as they were at the start."""
            folder = os.path.join(self.folder, "far") if name.startswith("far/") else self.folder
            if not os.path.exists(folder):
                shutil.copytree(os.path.join(self.folder, "secrets"), os.path.join(folder, "secrets"))
                shutil.copy(os.path.join(self.folder, "show.toml"), folder)
            role = "venue" if name == "v" else "router" if name[-1].isdigit() else name.split("/")[1]
            with open(os.path.join(self.folder, name.replace("/", "-") + ".log"), "a") as log:
                self.nodes[name] = subprocess.Popen([BINARY, role, "show.toml", name], cwd=folder, stdout=log, stderr=log)

    show = TwoHubs(relay=True)
    show.names = NODES
    show.text = 'name = "two"\n[video]\nmbps = 0.2\n[network]\npaths = 1\ndelay_ms = 10\n[[venue]]\nname = "v"\ncameras = 8\n' + place("v")
    for hub, port in ("h", API), ("far", API2):
        show.text += f'[[hub]]\nname = "{hub}"\n' + "".join("[[hub.router]]\n" + place(f"{hub}/r{n}") for n in (1, 2, 3))
        show.text += "[[hub.receiver]]\n" + place(f"{hub}/receiver")
        show.text += "[[hub.desk]]\n" + place(f"{hub}/desk") + f'listen = "{HOST}:{port}"\n'
    show.text += '[[production]]\nname = "q"\nhub = "h"\noutputs = 1\n[[production]]\nname = "p"\nhub = "far"\noutputs = 1\n'
    with show:
        anna = show.add_token("anna", "--production", "*")
        if not wait_for(lambda: show.call("/v1/clock", token=anna, port=API2)[0] == 200, 5):
            give_up("the token did not reach the far desk")
        if not CONTROL:
            show.relay.fate = lambda *ends: None if {end.split("/")[0] for end in ends} == {"h", "far"} else 0
        time.sleep(3)
        said = show.must("token", "withdraw", "anna")
        time.sleep(4)
        status, answer = show.call("/v1/takes", TAKE, token=anna, port=API2)
        alarms = {alarm["kind"] for alarm in show.api("/v1/status?metric=none")["alarms"]}
        print(f"break: {said}  4 s later her take at the far desk: {status} {answer.get('result')}; alarms here: {sorted(alarms)}")
        wrong += ["break"] * (answer.get("result") == "ack" and "dead at every desk" in said and "tokens_unconfirmed" not in alarms)
verdict(wrong, f"wrong: {wrong or 'none'}")
