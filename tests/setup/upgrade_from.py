#!/usr/bin/env python3
"""upgrade_from.py OLD NEW: runs a show on an earlier release's program, cuts its power, and upgrades it.

It follows the changelog's steps, and checks every cut, booking, lock, row of the log, page, token and NMOS connection
that the old release has. It does so in one folder, and then with a folder for each machine. First it tries the upgrade
with a renamed production, which must be refused. It uses ports 15000 to 15999 on loopback.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROLES = {"v": "venue", "h/r1": "router", "h/r2": "router", "h/r3": "router", "h/receiver": "receiver", "h/desk": "desk"}
DESK = "http://127.0.0.1:15800/v1/"
INPUTS = "http://127.0.0.1:15801/x-nmos/connection/v1.1/single/receivers/"
SENDERS = "http://127.0.0.1:15802/x-nmos/connection/v1.1/single/senders/"
REFUSAL = "upgrade on the file that the routers last ran"


def show_text(has_nmos: bool) -> str:
    venue, receiver = (f', nmos.listen = "127.0.0.1:{port}"' if has_nmos else "" for port in (15801, 15802))
    camera = '{ name = "main", rtp = "127.0.0.1:15900", format = "jpeg 64x64" }'
    return f"""name = "cup"
video.mbps = 0.1
network = {{ paths = 2, delay_ms = 5 }}
venue = [{{ name = "v", cameras = 4, address = "127.0.0.1:15000", camera = [{camera}]{venue} }}]
[[hub]]
name = "h"
router = [{{ address = "127.0.0.1:15100" }}, {{ address = "127.0.0.1:15200" }}, {{ address = "127.0.0.1:15300" }}]
receiver = [{{ address = "127.0.0.1:15400"{receiver} }}]
desk = [{{ address = "127.0.0.1:15500", listen = "127.0.0.1:15800" }}]
[[production]]
name = "world"
outputs = 2
output = [{{ name = "air", format = "jpeg 64x64", rtp = {{ to = "127.0.0.1:15910" }} }}]
"""


def wait_for(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        try:
            if holds():
                return
        except OSError:
            pass  # A node has yet to start.
        time.sleep(0.2)
    raise TimeoutError(what)


class Plant:
    def __init__(self, folder: Path, program: str, is_spread: bool) -> None:
        self.folder, self.program, self.is_spread = folder, program, is_spread
        self.token = ""
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def machine(self, node: str) -> Path:
        return self.folder / "machines" / node if self.is_spread and node else self.folder

    def run(self, *words: str, at: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *words], cwd=self.machine(at), env={"FRAMELOCK_TOKEN": self.token},
                              capture_output=True, text=True)

    def add_token(self, name: str, at: str = "") -> str:
        return self.run("token", "add", name, "--production", "*", "--supervisor", at=at).stdout.split()[-1]

    def copy_to(self, node: str, file: str) -> None:
        if self.is_spread:
            (self.machine(node) / file).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(self.folder / file, self.machine(node) / file)

    def make_secrets(self) -> None:
        self.run("secrets", "show.toml").check_returncode()
        for node in ROLES:
            self.copy_to(node, f"secrets/{node}.bundle")

    def start(self) -> None:
        with open(self.folder / "log", "ab") as log:
            for node, role in ROLES.items():
                self.running[node] = subprocess.Popen([self.program, role, "show.toml", node], cwd=self.machine(node),
                                                      stdout=log, stderr=log)

    def cut_power(self) -> None:
        for process in self.running.values():
            process.kill()
        for process in self.running.values():
            process.wait()

    def call(self, url: str, body: object = None, token: str = "", method: str | None = None) -> Any:
        headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=15) as response:
            return json.load(response)

    def command(self, path: str, **body: object) -> None:
        wait_for(f"{path} {body}", lambda: self.call(DESK + path, body)["result"] == "ack")

    def wait_until_live(self) -> None:
        wait_for("the show goes on air", lambda: all(each["live"] for each in self.call(DESK + "outputs")["outputs"]))

    def admits(self, token: str) -> bool:
        try:
            return bool(self.call(DESK + "outputs", token=token))
        except OSError:
            return False


def work(plant: Plant, is_recent: bool) -> None:
    later = plant.call(DESK + "outputs")["frame"] + 50 * 3600
    for number in (2, 3, 4):
        plant.command("takes", changes={"world/out1": [f"v/cam{number}"], "world/out2": [f"v/cam{number - 1}"]})
        plant.command("takes", changes={"world/out2": [f"v/cam{number}"]}, frame=later + number)
    plant.command("previews", changes={"world/out1": ["v/cam2"]})
    plant.command("locks", output="world/out1", locked=True)
    if is_recent:
        plant.call(DESK + "page-edits", {"pages": {"Goals": ["v/cam2", "v/cam1"]}})
        for streams, port in (INPUTS, 15920), (SENDERS, 15930):
            patch = {"transport_params": [{"destination_port": port}], "activation": {"mode": "activate_immediate"}}
            plant.call(f"{streams}{plant.call(streams)[0]}staged", patch, method="PATCH")


def holdings(plant: Plant, tokens: list[str], is_recent: bool, log_query: str = "") -> dict[str, object]:
    now = plant.call(DESK + "outputs")["frame"]
    outputs = plant.call(DESK + "outputs")["outputs"]
    held: dict[str, object] = {key: [each[key] for each in outputs] for key in ("program", "preview", "locked_by")}
    held["bookings"] = [(cut["frame"], cut["cameras"]) for each in outputs for cut in each["cuts"] if cut["frame"] > now]
    held["log"] = sorted((row["frame"], row["output"], row["cameras"], row["operator"])
                         for row in plant.call(DESK + "as-run?production=world" + log_query)["cuts"] if row["operator"])
    held["tokens"] = [plant.admits(token) for token in tokens]
    if is_recent:
        held["pages"] = plant.call(DESK + "pages")["pages"]
        held["nmos"] = {name: plant.call(f"{streams}{name}active")["transport_params"][0]["destination_port"]
                        for streams in (INPUTS, SENDERS) for name in plant.call(streams)}
    return held


def try_with_an_edit(plant: Plant) -> None:
    file = plant.folder / "show.toml"
    text = file.read_text()
    file.write_text(text.replace('"world"', '"final"'))
    plant.start()
    if plant.is_spread:
        wait_for("the founding is refused", lambda: REFUSAL in plant.run("apply", "--new", "show.toml").stdout)
    else:
        wait_for("each router refuses", lambda: (plant.folder / "log").read_text().count(REFUSAL) == 3)
    plant.cut_power()
    file.write_text(text)


def upgrade(plant: Plant, new_program: str) -> bool:
    (plant.folder / "show.toml").write_text(show_text(has_nmos=True))
    is_recent = plant.run("secrets", "show.toml").returncode == 0  # Pages and NMOS came with 2.0.0.
    (plant.folder / "show.toml").write_text(show_text(is_recent))
    plant.make_secrets()
    plant.token = plant.add_token("engineer")
    plant.copy_to("h/desk", "secrets/tokens.json")
    for node in ROLES:
        plant.copy_to(node, "show.toml")
    plant.start()
    plant.wait_until_live()
    tokens = [plant.add_token(name, at="h/desk") for name in ("anna", "ben")]
    work(plant, is_recent)
    plant.run("token", "withdraw", "ben", at="h/desk")
    time.sleep(4)
    before = holdings(plant, tokens, is_recent)
    plant.cut_power()

    plant.program = new_program
    plant.make_secrets()
    try_with_an_edit(plant)
    plant.start()
    if plant.is_spread:
        wait_for("the show is founded", lambda: plant.run("apply", "--new", "show.toml").returncode == 0)
    plant.wait_until_live()
    wait_for("the log is whole", lambda: plant.call(DESK + "as-run"))
    after = holdings(plant, tokens, is_recent)
    for key, held in before.items():
        print(f"  kept {key}: {held}" if after[key] == held else f"  LOST {key}: {held} became {after[key]}")
    return after == before


def main(old_program: str, new_program: str) -> int:
    failures = 0
    for is_spread in False, True:
        print("On several machines" if is_spread else "In one folder")
        with tempfile.TemporaryDirectory() as folder:
            plant = Plant(Path(folder), str(Path(old_program).resolve()), is_spread)
            try:
                failures += not upgrade(plant, str(Path(new_program).resolve()))
            except OSError:
                print((plant.folder / "log").read_text()[-4000:])
                raise
            finally:
                plant.cut_power()
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
