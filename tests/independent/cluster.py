"""The nodes' processes and disks, run with the commands of docs/deploying.md."""

import http.client
import re
import shutil
import signal
import subprocess
from pathlib import Path

from show import METRICS_PORT, ROLES, ROUTERS, Show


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

    def command(self, *arguments: str) -> str:
        return subprocess.check_output([self._program, *arguments], cwd=self._folder, text=True,
                                       stderr=self._set_up_log).strip()

    def start(self, nodes: list[str]) -> None:
        for node in nodes:
            with open(self._folder / f"{node.replace('/', '-')}.log", "ab") as log:
                self._running[node] = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL", self._program, ROLES[node], "show.toml", node],
                    cwd=self._folder, stdout=log, stderr=log)

    def signal(self, nodes: list[str], number: signal.Signals) -> None:
        for node in nodes:
            self._running[node].send_signal(number)

    def reload(self, text: str) -> None:
        (self._folder / "show.toml").write_text(text)
        self.signal(list(self._running), signal.SIGHUP)

    def kill(self, nodes: list[str]) -> None:
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            if (status := self._running.pop(node).wait()) != -signal.SIGKILL:
                self.deaths.append(f"{node} exited by itself with status {status}")

    def kill_all(self) -> None:
        self.kill(list(self._running))

    def keep_old_disk(self, router: str) -> None:
        self.signal([router], signal.SIGSTOP)
        shutil.copytree(self._folder / "stores" / router, self._folder / "old-stores" / router)
        self.signal([router], signal.SIGCONT)

    def change_disk(self, router: str, disk: str) -> None:
        store = self._folder / "stores" / router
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
        return len(voting) == sum(router in routers for routers in ROUTERS.values())
