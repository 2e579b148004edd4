"""All that one machine does in a run: its role, its stall watch, and its share of the timetable's faults."""

import multiprocessing
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from cameras import run_cameras
from engineer import run_engineer
from monitor import run_monitor
from network import Network
from node import Node
from operators import run_operators
from plan import NETWORK_FAULTS, Fault, Plan, stops_of
from record import Clock, Record, file_of
from shape import HUBS, LAYOUT, ROLES, pair_of, parent
from watch import outrank_the_nodes, watch_core, watch_network

WARM_UP_S = 45  # Nodes start this long before the first frame that is judged.
COOL_DOWN_S = 8


@contextmanager
def running(work: Callable[[], None]) -> Iterator[int]:
    process = multiprocessing.Process(target=work)
    process.start()
    try:
        yield process.pid or 0
    finally:
        process.kill()


@contextmanager
def following(time_server: str, scratch: Path, log: Path) -> Iterator[int]:
    """Holds this machine's clock to the server's. It steps only at first, and then slews gently."""
    with log.open("ab") as output:
        chrony = subprocess.Popen(
            ["chronyd", "-d", "-u", "root", f"server {time_server} minpoll -1 maxpoll -1 filter 3", "makestep 0.0005 4",
             "maxslewrate 500", "cmdport 0", "bindcmdaddress /", "logchange 0.001", f"pidfile {scratch}/chrony.pid"],
            stdout=output, stderr=output)
    try:
        yield chrony.pid
    finally:
        chrony.terminate()


@contextmanager
def paused(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def step_clock(by_s: float) -> None:
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + int(by_s * 1e9))


class Machine:
    def __init__(self, name: str, plan_folder: Path, start_s: float, program: Path, scratch: Path,
                 records: Path) -> None:
        self._name = name
        self._plan_folder = plan_folder
        self._plan = Plan.load(plan_folder)
        self._start_s = start_s
        self._program = program
        self._scratch = scratch
        self._records = records
        is_tool = ROLES[name] in ("cameras", "monitor")
        self._node = None if is_tool else Node(program, name, plan_folder, scratch, records)
        self._network = Network(self._plan, name)
        self._events = self._record("events")

    def run(self) -> None:
        with ExitStack() as parts:
            if self._plan.time_server:
                log = file_of(self._records, self._name, "chrony")
                self._chrony = parts.enter_context(following(self._plan.time_server, self._scratch, log))
            while time.time() < self._start_s - WARM_UP_S:
                time.sleep(0.1)
            self._clock = Clock()
            self._events.add(event="start", at=self._start_s)
            parts.enter_context(self._network)
            self._start_role(parts)
            for number, fault in enumerate(self._plan.faults):
                self._mind_node_until(self._start_s + fault.at_s)
                since = self._clock.now()
                if fault.kind in NETWORK_FAULTS:
                    self._network.suffer(fault)
                elif self._name in fault.machines:
                    self._suffer(fault)
                if self._name in fault.machines:
                    self._events.add(event="fault", number=number, since=since, until=self._clock.now())
            self._mind_node_until(self._start_s + self._plan.duration_s + COOL_DOWN_S)
            self._events.add(event="end", at=self._clock.now())

    def _record(self, kind: str) -> Record:
        return Record(self._records, self._name, kind)

    def _start_role(self, parts: ExitStack) -> None:
        site, role = parent(self._name), ROLES[self._name]
        stalls = self._record("stalls")
        # Machines that share one clock share their cores too, and one watch on each would swamp them.
        for core in os.sched_getaffinity(0) if self._plan.time_server else []:
            parts.enter_context(running(partial(watch_core, core, self._clock, stalls)))
        parts.enter_context(running(partial(watch_network, self._plan, self._name, self._clock, self._record("lags"))))
        if self._node:
            parts.enter_context(self._node)
        if role == "cameras":
            self._tool = parts.enter_context(running(partial(run_cameras, self._plan, site, self._clock, stalls)))
        if role == "monitor":
            self._tool = parts.enter_context(running(
                partial(run_monitor, pair_of(self._name), self._start_s, self._record("sights"))))
        if role == "desk":
            token = (self._plan_folder / "operators.token").read_text()
            span = (self._start_s, self._start_s + self._plan.duration_s)
            parts.enter_context(running(
                partial(run_operators, self._plan.seed, site, token, span, self._clock, self._record("takes"))))
        if self._name == f"{HUBS[0]}/desk":
            parts.enter_context(running(partial(run_engineer, self._program, self._plan_folder, self._scratch / "office",
                                                self._start_s, self._clock, self._record("changes"))))
        if LAYOUT.is_restless and self._node and role != "desk":
            threading.Thread(target=self._keep_stopping, args=(self._node, stalls), daemon=True).start()

    def _keep_stopping(self, node: Node, stalls: Record) -> None:
        outrank_the_nodes()
        for at_s, for_s in stops_of(self._plan, self._name):
            self._clock.sleep_until(self._start_s + at_s)
            since = self._clock.now()
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(for_s)
            node.process.send_signal(signal.SIGCONT)
            stalls.add(since=round(since, 4), until=round(self._clock.now(), 4), planned=1)

    def _mind_node_until(self, unix_s: float) -> None:
        """Restarts a node that dies, as its service would. The judge holds that against the run."""
        while self._clock.now() < unix_s:
            self._clock.sleep_until(min(unix_s, self._clock.now() + 0.25))
            if self._node and (status := self._node.process.poll()) is not None:
                self._events.add(event="death", at=self._clock.now(), status=status)
                self._node.start()

    def _suffer(self, fault: Fault) -> None:
        if fault.kind == "pause":
            with paused(self._node.process.pid if self._node else self._tool):
                time.sleep(fault.for_s)
        elif fault.kind == "clock_step":
            with paused(self._chrony):
                step_clock(fault.amount_s)
                time.sleep(fault.for_s)
                step_clock(-fault.amount_s)
        elif self._node and fault.kind == "kill":
            self._node.kill(fault.for_s, fault.empty_disk)
        elif self._node:
            {"slow_disk": self._node.stop_disk, "full_disk": self._node.fill_disk,
             "power_cut": self._node.cut_power}[fault.kind](fault.for_s)
