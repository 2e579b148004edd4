"""What every machine of a run is told beforehand: the addresses, and a seeded timetable of faults."""

import json
import random
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

from shape import ALL_PORTS, HUBS, LAYOUT, PATHS, PERIOD_S, ROLES, VENUES, parent, path_ports, team_of

EVERY_S = 30
LONGEST_S = 5
STOP_EVERY_S = 5
STOP_S = (0.010, 0.120)
RECOVERY_S = 8
PATH_FAULTS = ["jitter", "delay", "loss", "cut", "duplicate", "corrupt"]
MACHINE_FAULTS = ["kill", "pause", "isolate", "slow_disk", "full_disk", "clock_step", *["power_cut"] * 3 * LAYOUT.is_restless]
NETWORK_FAULTS = [*PATH_FAULTS, "isolate"]


@dataclass
class Fault:
    """One on the network befalls what is sent to `ports`, between `machines` and all others."""
    kind: str
    at_s: float
    for_s: float
    machines: list[str]
    ports: tuple[int, int] = ALL_PORTS
    one_way: bool = False  # only what `machines` send
    amount_s: float = 0
    share: float = 0
    empty_disk: bool = False

    def __str__(self) -> str:
        whole = tuple(self.ports) == ALL_PORTS
        target = "+".join(self.machines) if whole else f"{parent(self.machines[0])} port {self.ports[0]}"
        return f"{self.kind} {target} at {self.at_s:.2f} for {self.for_s:.2f} s"


@dataclass
class Plan:
    seed: int
    duration_s: float
    addresses: dict[str, str]
    time_server: str | None
    faults: list[Fault]
    slack_ms: int | None = None

    def save(self, folder: Path) -> None:
        (folder / "plan.json").write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(folder: Path) -> "Plan":
        fields = json.loads((folder / "plan.json").read_text())
        fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
        return Plan(**fields)


def nodes_at(site: str) -> list[str]:
    return [name for name, role in ROLES.items() if parent(name) == site and role != "monitor"]


def draw_faults(seed: int, duration_s: float, every_s: float, kinds: list[str]) -> list[Fault]:
    """With the ranges of a drill's [random_faults]. Each role is as likely to be hit as another."""
    dice = random.Random(f"{seed}/faults")
    faults = []
    for slot in range(int(duration_s / every_s)):
        fault = Fault(dice.choice(kinds), (slot + 0.5) * every_s + dice.uniform(0, PERIOD_S),
                      dice.uniform(LONGEST_S / 10, LONGEST_S), [])
        if fault.kind in PATH_FAULTS:
            fault.machines = nodes_at(dice.choice(dice.choice([VENUES, HUBS])))
            fault.ports = path_ports(dice.randint(1, PATHS))
            fault.one_way = dice.random() < 0.25
            fault.amount_s = dice.uniform(0.020, 0.200)
            fault.share = dice.uniform(0, 0.3)
        else:
            role = dice.choice(["gateway", "router", "receiver"])
            fault.machines = [dice.choice([name for name in ROLES if ROLES[name] == role])]
            fault.empty_disk = fault.kind == "kill" and dice.random() < 0.5
            fault.amount_s = dice.choice([-3600, -37, -1, 1, 37, 3600])
        faults.append(fault)
    return faults


def stops_of(plan: Plan, machine: str) -> Iterator[tuple[float, float]]:
    """When a node is stopped, and for how long. Of a team only one is out at a time, by a stop or by a fault."""
    team = team_of(machine)
    faults = [fault for fault in plan.faults if fault.kind in MACHINE_FAULTS and fault.machines[0] in team]
    slot_s = STOP_EVERY_S / len(team)
    for turn in range(int(plan.duration_s / STOP_EVERY_S)):
        place = random.Random(f"{plan.seed}/{team[0]}/{turn}").sample(team, len(team)).index(machine)
        dice = random.Random(f"{plan.seed}/{machine}/{turn}")
        at_s = turn * STOP_EVERY_S + place * slot_s + dice.uniform(0, slot_s - STOP_S[1] - 2 * PERIOD_S)
        if not any(fault.at_s - 1 < at_s < fault.at_s + fault.for_s + RECOVERY_S for fault in faults):
            yield at_s, dice.uniform(*STOP_S)
