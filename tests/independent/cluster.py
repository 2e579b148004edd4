"""The nodes' processes and disks, run with the commands of docs/deploying.md."""

import http.client
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from show import DESKS, METRICS_PORT, NODES, ROLES, ROUTERS, Show

GOOD_SHOW = "good.toml"  # for the command line at a desk, whose show.toml is sometimes bad on purpose


class Cluster:
    def __init__(self, program: Path, folder: Path, show: Show) -> None:
        self._program = program
        self._folder = folder
        self._show = show
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self.deaths: list[str] = []
        self.lost_disks = 0
        self._set_up_log = open(folder / "set-up.log", "w")
        (folder / "show.toml").write_text(show.text())
        self.command("secrets", "show.toml")
        self.command("check", "show.toml")
        (folder / "secrets" / "engineer.token").write_text(
            self.command("token", "add", "engineer", "--production=*", "--supervisor"))

    def command(self, *arguments: str, at: str = "") -> str:
        """On a node's machine, or else on the one that makes the secrets."""
        return subprocess.check_output([self._program, *arguments], cwd=self._machine(at) if at else self._folder,
                                       text=True, stderr=self._set_up_log).strip()

    def install(self) -> None:
        """Each node has a folder of its own, so a token or a secret reaches it only as the docs say."""
        for node in NODES:
            (self._machine(node) / "secrets" / node).parent.mkdir(parents=True)
            self._copy("show.toml", node)
            self._copy(f"secrets/{node}.bundle", node)
        for desk in DESKS:
            self._copy("secrets/tokens.json", desk)
            shutil.copy(self._folder / "show.toml", self._machine(desk) / GOOD_SHOW)

    def renew_bundle(self, node: str) -> None:
        self._copy(f"secrets/{node}.bundle", node)
        self.signal([node], signal.SIGHUP)

    def _copy(self, file: str, node: str) -> None:
        """In one step, since something may be reading the old one."""
        Path(shutil.copy(self._folder / file, self._machine(node) / "copying")).replace(self._machine(node) / file)

    def _machine(self, node: str) -> Path:
        return self._folder / "machines" / node

    def _store(self, node: str) -> Path:
        return self._machine(node) / "stores" / node

    def start(self, nodes: list[str]) -> None:
        for node in nodes:
            with open(self._folder / f"{node.replace('/', '-')}.log", "ab") as log:
                self._running[node] = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL", self._program, ROLES[node], "show.toml", node],
                    cwd=self._machine(node), stdout=log, stderr=log)

    def signal(self, nodes: list[str], number: signal.Signals) -> None:
        for node in nodes:
            self._running[node].send_signal(number)

    def found(self) -> None:
        """The desk may have yet to start."""
        deadline = time.monotonic() + 20
        while subprocess.run([self._program, "apply", "--new", "show.toml"], cwd=self._folder,
                             stdout=self._set_up_log, stderr=self._set_up_log).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the show was not founded within 20 s\n{self.last_words()}")
            time.sleep(0.1)

    def apply(self, text: str) -> None:
        """As an edit of the file, which keeps the line that names its version."""
        file = self._folder / "show.toml"
        marks = [line for line in file.read_text().splitlines() if line.startswith("# Edited from version")]
        file.write_text("\n".join([text, *marks]))
        self.command("apply", "show.toml")

    def reload(self, text: str) -> None:
        """Each machine's own copy, which changes nothing that is on air."""
        for node in NODES:
            (self._machine(node) / "show.toml").write_text(text)
        self.signal(list(self._running), signal.SIGHUP)

    def kill(self, nodes: list[str]) -> None:
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            if (status := self._running.pop(node).wait()) != -signal.SIGKILL:
                self.deaths.append(f"{node} exited by itself with status {status}")

    def kill_all(self) -> None:
        self.kill(list(self._running))

    def last_words(self) -> str:
        """For a show that did not start: who has exited, and the end of each node's log."""
        lines = []
        for node, process in self._running.items():
            lines.append(f"{node}: " + ("runs" if process.poll() is None else f"exited with {process.returncode}"))
            log = (self._folder / f"{node.replace('/', '-')}.log").read_text()
            lines += [f"    {line}" for line in log.splitlines()[-5:]]
        return "\n".join(lines)

    def keep_old_disk(self, router: str) -> None:
        self.signal([router], signal.SIGSTOP)
        shutil.copytree(self._store(router), self._folder / "old-stores" / router)
        self.signal([router], signal.SIGCONT)

    def change_disk(self, router: str, disk: str) -> None:
        store = self._store(router)
        if disk != "kept":
            shutil.rmtree(store)
            self.lost_disks += 1
        if disk == "old":
            shutil.copytree(self._folder / "old-stores" / router, store)
        if disk == "damaged":
            store.mkdir()
            (store / "schedule.db").write_bytes(b"not a database " * 1000)

    def votes(self, router: str) -> bool:
        connection = http.client.HTTPConnection(self._show.host(router), METRICS_PORT, timeout=2)
        try:
            connection.request("GET", "/metrics")
            metrics = connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()
        voting = re.findall(r"^framelock_schedule_votes\{.*\} 1$", metrics, re.MULTILINE)
        return len(voting) == sum(router in ROUTERS[production] for production in self._show.productions)
