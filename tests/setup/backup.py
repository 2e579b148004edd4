#!/usr/bin/env python3
"""backup.py PROGRAM: backs up a show of 12 routers while every production is being cut, and restores it.

It does so onto the running show, after the loss of one hub's disks, after the loss of every router's and the
desk's, and after the loss of the routers' alone. It uses ports 15000 to 17999 on loopback.
"""

import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from upgrade_from import DESK, Plant, wait_for

HUBS = ("a", "b", "c", "d")
PRODUCTIONS = [f"{hub}{number}" for hub in HUBS for number in (1, 2)]
ROUTERS = [f"{hub}/r{number}" for hub in HUBS for number in (1, 2, 3)]
ROLES = {"v": "venue", "a/receiver": "receiver", "a/desk": "desk"} | dict.fromkeys(ROUTERS, "router")
Cut = tuple[int, str, str]  # Its frame, output and camera.


def show_text(team_key: str) -> str:
    text = """name = "plant"
video.mbps = 0.1
network = { paths = 2, delay_ms = 5 }
venue = [{ name = "v", cameras = 4, address = "127.0.0.1:15000" }]
"""
    for place, hub in enumerate(HUBS):
        routers = ", ".join(f'{{ address = "127.0.0.1:{16000 + 300 * place + 100 * n}" }}' for n in range(3))
        text += f'[[hub]]\nname = "{hub}"\nrouter = [{routers}]\n'
        if hub == "a":
            text += 'receiver = [{ address = "127.0.0.1:15400" }]\n'
            text += 'desk = [{ address = "127.0.0.1:15500", listen = "127.0.0.1:15800" }]\n'
    for name in PRODUCTIONS:
        text += f'[[production]]\nname = "{name}"\nhub = "{name[0]}"\nsurvive = "router"\noutputs = 2\ndeliver = ["a"]\n'
    return text + f'[[team]]\nname = "sport"\nvenues = ["v"]\nkey = "{team_key}"\n'


class BigPlant(Plant):
    def launch(self, *nodes: str) -> None:
        with open(self.folder / "log", "ab") as log:
            for node in nodes:
                self.running[node] = subprocess.Popen([self.program, ROLES[node], "show.toml", node],
                                                      cwd=self.machine(node), stdout=log, stderr=log)

    def kill(self, *nodes: str) -> None:
        for node in nodes:
            self.running[node].kill()
        for node in nodes:
            self.running.pop(node).wait()

    def wait_for_nodes(self) -> None:
        wait_for("every node answers",
                 lambda: all(node["clock"]["locked"] for node in self.call(DESK + "status?metric=none")["nodes"]))

    def expect(self, status: int, words: str, *command: str) -> None:
        began = time.monotonic()
        run = self.run(*command)
        print(f"$ framelock {' '.join(command)}  # {time.monotonic() - began:.1f} s\n{run.stdout}{run.stderr}", flush=True)
        assert run.returncode == status and words in run.stdout + run.stderr

    def as_team(self, *words: str) -> str:
        run = self.run("production", *words, "--token-file", "sport.key")
        assert run.returncode == 0, run.stdout + run.stderr
        return run.stdout

    def outputs(self) -> dict[str, Any]:
        return {each["name"]: each for each in self.call(DESK + "outputs")["outputs"]}

    def log_of(self, production: str) -> set[Cut]:
        rows = self.call(f"{DESK}as-run?production={production}&partial=1&limit=5000")["cuts"]
        return {(row["frame"], row["output"], row["cameras"][0]) for row in rows if row["operator"]}

    def settled(self, tokens: list[str]) -> dict[str, object]:
        """All that the load leaves alone."""
        now = self.call(DESK + "clock")["frame"]
        held: dict[str, object] = {
            name: (each["program"], each["preview"], each["locked_by"],
                   [(cut["frame"], cut["cameras"]) for cut in each["cuts"] if cut["frame"] > now + 500])
            for name, each in self.outputs().items() if name.endswith("/out2")}
        return held | {"teams": self.as_team("list"),
                       "tokens": [self.admits(token) for token in tokens],
                       "pages": [self.call(DESK + "pages", token=token)["pages"] for token in tokens[:2]]}


class Load:
    """Cuts the first output of every production, and notes each take that is acknowledged."""

    def __init__(self, plant: BigPlant) -> None:
        self.plant, self.is_over = plant, threading.Event()
        self.cuts: dict[str, list[Cut]] = {name: [] for name in PRODUCTIONS}
        self.threads = [threading.Thread(target=self.cut, args=(name,), daemon=True) for name in PRODUCTIONS]
        for thread in self.threads:
            thread.start()

    def cut(self, production: str) -> None:
        output = f"{production}/out1"
        while not self.is_over.wait(0.02):
            camera = f"v/cam{len(self.cuts[production]) % 4 + 1}"
            answer = self.plant.call(DESK + "takes", {"changes": {output: [camera]}, "patience_ms": 7000})
            if answer["result"] == "ack":
                self.cuts[production].append((answer["frame"], output, camera))

    def stop(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join()


def set_up(plant: BigPlant) -> list[str]:
    """Returns the tokens, of which the last is withdrawn. Only the nodes know any but the first."""
    key = re.findall("[0-9a-f]{64}", plant.run("production", "new-key", "sport.key").stdout)[0]
    (plant.folder / "show.toml").write_text(show_text(key))
    plant.run("secrets", "show.toml").check_returncode()
    plant.token = plant.add_token("engineer")
    first_tokens = (plant.folder / "secrets/tokens.json").read_bytes()
    plant.launch(*ROLES)
    plant.wait_until_live()
    (plant.folder / "match.toml").write_text('venues = ["v"]\noutputs = 2\nhub = "b"\nsurvive = "router"\ndeliver = ["a"]\n')
    for name in "sport-final", "sport-next":
        plant.as_team("book", name, "match.toml")
    plant.as_team("live", "sport-final")
    teams_token = plant.as_team("add-token", "sport-final", "carla").split()[-1]
    tokens = [plant.token, plant.add_token("anna"), teams_token, plant.add_token("ben")]
    wait_for("the new tokens count", lambda: all(map(plant.admits, tokens)))
    plant.run("token", "withdraw", "ben").check_returncode()
    wait_for("the withdrawal counts", lambda: not plant.admits(tokens[-1]))
    (plant.folder / "secrets/tokens.json").write_bytes(first_tokens)

    later = plant.call(DESK + "clock")["frame"] + 50 * 3600
    for number, name in enumerate([*PRODUCTIONS, "sport-final"]):
        output = f"{name}/out2"
        plant.command("takes", changes={output: [f"v/cam{number % 3 + 2}"]})
        plant.command("takes", changes={output: ["v/cam1"]}, frame=later + number)
        plant.command("previews", changes={output: ["v/cam3"]})
        plant.command("locks", output=output, locked=True)
    for number, token in enumerate(tokens[:2]):
        wait_for("a page is saved", lambda: plant.call(DESK + "page-edits", {"pages": {"Goals": [f"v/cam{number + 1}"]}}, token))
    return tokens


def play(plant: BigPlant) -> None:
    tokens = set_up(plant)
    load = Load(plant)
    wait_for("the load has run", lambda: all(len(cuts) >= 20 for cuts in load.cuts.values()))
    owed = {name: list(cuts) for name, cuts in load.cuts.items()}
    plant.expect(0, "It is whole.", "backup", "monday")
    load.stop()
    settled = plant.settled(tokens)
    assert settled["tokens"] == [True, True, True, False]

    def check(productions: list[str]) -> None:
        plant.wait_until_live()
        wait_for("the bookings, locks, pages and tokens are back", lambda: plant.settled(tokens) == settled)
        for name in productions:
            wait_for(f"the log of {name} is back", lambda: plant.log_of(name) >= set(owed[name]))
            cuts = sorted(cut for cut in plant.log_of(name) if cut[1].endswith("out1"))
            assert set(cuts) <= set(load.cuts[name]), f"{name} has cuts that nobody made"
            aired = {camera for frame, _, camera in cuts if frame >= owed[name][-1][0]}
            assert plant.outputs()[f"{name}/out1"]["program"][0] in aired, f"{name} has lost its camera"

    plant.command("locks", output="a1/out1", locked=True)
    plant.expect(0, "a1 is live, and is left as it is", "restore", "monday")
    assert plant.outputs()["a1/out1"]["locked_by"]

    other = BigPlant(plant.folder / "other", plant.program, is_spread=False)
    shutil.copytree(plant.folder / "secrets", other.folder / "secrets")
    shutil.copy(plant.folder / "show.toml", other.folder)
    other.run("secrets", "show.toml", "--new-key").check_returncode()
    other.token = plant.token
    other.expect(1, "it is not signed with this show's key", "restore", "../monday")

    plant.kill("d/r1", "d/r2")
    plant.expect(1, "the last commands of d2, since d/r1, d/r2 did not", "backup", "tuesday")
    plant.expect(1, "the last commands of d2", "backup", "--check", "tuesday")
    plant.kill("d/r3")
    shutil.rmtree(plant.folder / "stores/d")
    plant.launch("d/r1", "d/r2", "d/r3")
    plant.wait_for_nodes()
    plant.expect(0, "d2 is live\n", "restore", "monday")
    check(["d1", "d2"])
    assert plant.outputs()["a1/out1"]["locked_by"]

    plant.kill(*ROLES)
    for each in plant.folder.iterdir():
        if each.is_dir() and each.name != "secrets":
            shutil.rmtree(each)
    plant.launch(*ROLES)
    plant.wait_for_nodes()
    assert not plant.admits(tokens[1])
    plant.expect(0, "All of the backup is restored", "restore", "monday")
    check(PRODUCTIONS)
    for name in PRODUCTIONS:
        plant.command("takes", changes={f"{name}/out1": ["v/cam2"]})
    plant.expect(0, "It is whole.", "backup", "wednesday")

    # The routers get new machines. Only the desk is left with this version, and they take no team's file on its word.
    plant.as_team("book", "sport-late", "match.toml")
    plant.kill(*ROUTERS)
    plant.is_spread = True
    for router in ROUTERS:
        plant.copy_to(router, "show.toml")
        plant.copy_to(router, f"secrets/{router}.bundle")
    plant.launch(*ROUTERS)
    plant.wait_for_nodes()
    nodes = plant.call(DESK + "status?metric=show_version")["nodes"]
    assert not any(node["version"] for node in nodes if node["role"] == "router")
    plant.expect(0, "All of the backup is restored", "restore", "wednesday")
    plant.wait_until_live()
    assert "sport-late" in plant.as_team("list")
    assert all(plant.outputs()[f"{name}/out1"]["program"] == ["v/cam2"] for name in PRODUCTIONS)


def main(program: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        plant = BigPlant(Path(folder), str(Path(program).resolve()), is_spread=False)
        try:
            play(plant)
        except (OSError, AssertionError):
            print((plant.folder / "log").read_text()[-6000:], plant.run("status").stdout)
            raise
        finally:
            plant.cut_power()


if __name__ == "__main__":
    main(*sys.argv[1:])
