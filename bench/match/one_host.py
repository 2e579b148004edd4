#!/usr/bin/env python3
"""The match test with all its machines on this host, each in a network namespace. It needs root.

docs/internals/benchmarks.md has the method.
"""

import argparse
import ctypes
import fcntl
import ipaddress
import itertools
import json
import multiprocessing
import os
import struct
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from machine import WARM_UP_S, Machine, running
from node import Node
from plan import EVERY_S, MACHINE_FAULTS, PATH_FAULTS, Fault, Plan, draw_faults
from record import Clock, Record, file_of
from shape import HUBS, ONE_WAY_MS, REGIONS, ROLES, parent, region_of
from watch import watch_core

MATCH = Path(__file__).with_name("match.py")
LANS = [*REGIONS, *HUBS]
LAN_OF = {name: region_of(parent(name)) for name in ROLES}
ADDRESSES = {name: f"10.0.{LANS.index(LAN_OF[name])}.{10 + number}" for number, name in enumerate(ROLES)}
CORES_A_MACHINE = 4  # So the host needs 12, to keep three routers apart.
SETTING_UP_S = 10
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
WALL_OFFSET_AT = 16  # in `Faults`, of src/instruments/drill/faults/fault_layer.h


class SteppableNode(Node):
    """Namespaces share the host's clock, so this node's is stepped as in a drill."""

    def __init__(self, program: Path, name: str, plan_folder: Path, scratch: Path, records: Path) -> None:
        super().__init__(program, name, plan_folder, scratch, records)
        self._faults = file_of(scratch, name, "faults")
        self._command += ["--faults", str(self._faults)]

    def step_clock(self, by_s: float, for_s: float) -> None:
        with self._faults.open("r+b") as faults:
            os.pwrite(faults.fileno(), struct.pack("q", int(by_s * 1e9)), WALL_OFFSET_AT)
            time.sleep(for_s)
            os.pwrite(faults.fileno(), struct.pack("q", 0), WALL_OFFSET_AT)


class Guest(Machine):
    def __init__(self, name: str, plan_folder: Path, start_s: float, program: Path, scratch: Path,
                 records: Path) -> None:
        super().__init__(name, plan_folder, start_s, program, scratch, records)
        self._node = self._node and SteppableNode(program, name, plan_folder, scratch, records)

    def _suffer(self, fault: Fault) -> None:
        if fault.kind == "clock_step" and isinstance(self._node, SteppableNode):
            self._node.step_clock(fault.amount_s, fault.for_s)
        else:
            super()._suffer(fault)


class SharedRecord(Record):
    """A core's stall is one of every machine that runs on it."""

    def __init__(self, records: list[Record]) -> None:
        self._records = records

    def add(self, **fields: object) -> None:
        for record in self._records:
            record.add(**fields)


def ip(*lines: str, namespace: str | None = None) -> None:
    subprocess.run(["ip", *(["-netns", namespace] if namespace else []), "-batch", "-"], input="\n".join(lines),
                   text=True, check=True)


def namespace_of(machine: str) -> str:
    return machine.replace("/", "-")


def plug_in(machine: str) -> int:
    """Gives the machine a port on its site's switch, and a tunnel to all other sites. Returns the tunnel."""
    namespace, address = namespace_of(machine), ADDRESSES[machine]
    port = f"port{list(ROLES).index(machine)}"
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
    ip(f"netns add {namespace}", f"link set wan netns {namespace}",
       f"link add {port} type veth peer name lan netns {namespace}", f"link set {port} master {LAN_OF[machine]} up")
    ip("link set lo up", f"address add {address}/24 dev lan", "link set lan up", "link set wan txqueuelen 10000 up",
       f"route add default dev wan src {address}", namespace=namespace)
    return tunnel


def wide_area_command(program: Path, seed: int, machine: str, tunnels: dict[str, int]) -> list[str]:
    delays_ms = {frozenset(pair): ms for pair, ms in ONE_WAY_MS.items()}
    words: list[object] = [program, "--tunnel", tunnels[machine], "--seed", (seed * 100 + tunnels[machine]) << 32]
    for other in ROLES:
        if delay_ms := delays_ms.get(frozenset((LAN_OF[machine], LAN_OF[other]))):
            words += ["--to", int(ipaddress.ip_address(ADDRESSES[other])), tunnels[other], delay_ms]
    return [str(word) for word in words]


def deal_cores() -> dict[str, list[int]]:
    """In turn. Twins and a hub's routers are next to each other in the list, so they never share a core."""
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    return {name: list(itertools.islice(cores, CORES_A_MACHINE)) for name in ROLES}


def be_machine(guest: partial[Guest], name: str, cores: list[int], wide_area: list[str], tunnels: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    os.setsid()  # Linux shares out time by session. Cameras and monitors must not wait for the host's other work.
    Path("/proc/self/autogroup").write_text("-20")
    with open(f"/run/netns/{namespace_of(name)}") as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0):
            sys.exit(f"cannot enter the namespace of {name}")
    subprocess.Popen(wide_area, pass_fds=tunnels)
    guest().run()


def write_plan(options: argparse.Namespace, folder: Path) -> None:
    """With the very timetable of separate machines, which has clock steps."""
    addresses = options.out / "addresses.json"
    addresses.write_text(json.dumps(ADDRESSES))
    subprocess.run([MATCH, "plan", folder, "--addresses", addresses, "--framelock", options.framelock,
                    "--seed", str(options.seed), "--duration-s", str(options.duration_s),
                    *["--plants"] * options.plants], check=True)
    if not options.plants:
        plan = Plan.load(folder)
        plan.faults = draw_faults(plan.seed, plan.duration_s, EVERY_S, PATH_FAULTS + MACHINE_FAULTS)
        plan.save(folder)


def run(options: argparse.Namespace) -> int:
    plan, scratch, records = (options.out.resolve() / name for name in ("plan", "scratch", "records"))
    scratch.mkdir(parents=True)
    records.mkdir()
    write_plan(options, plan)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    ip(*(f"link add {lan} up type bridge" for lan in LANS))
    tunnels = {name: plug_in(name) for name in ROLES}
    cores = deal_cores()
    start_s = round(time.time()) + SETTING_UP_S + WARM_UP_S
    machines = [multiprocessing.Process(target=be_machine, args=(
        partial(Guest, name, plan, start_s, options.framelock.resolve(), scratch, records), name, cores[name],
        wide_area_command(options.wide_area, options.seed, name, tunnels), list(tunnels.values()))) for name in ROLES]
    with ExitStack() as watches:
        for core in os.sched_getaffinity(0):
            stalls = SharedRecord([Record(records, name, "stalls") for name in ROLES if core in cores[name]])
            watches.enter_context(running(partial(watch_core, core, Clock(), stalls)))
        for machine in machines:
            machine.start()
        for machine in machines:
            machine.join()
    return subprocess.run([MATCH, "judge", plan, "--records", records, *["--plants"] * options.plants]).returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder, for the plan, the disks and the records")
    parser.add_argument("--framelock", type=Path, default=Path("build/framelock"), help="the program")
    parser.add_argument("--wide-area", type=Path, default=Path("build/bench/wide_area"), help="the links' program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=3600)
    parser.add_argument("--plants", action="store_true", help="prove the test with planted faults")
    options = parser.parse_args()
    if os.getpid() != 1:  # Every process, mount and device that it makes then ends with it.
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    sys.exit(run(options))


if __name__ == "__main__":
    main()
