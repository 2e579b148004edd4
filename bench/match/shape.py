"""The show that MATCH_LAYOUT names: its machines and its streams."""

import os
from dataclasses import dataclass

from layout import LAYOUTS

LAYOUT = LAYOUTS[os.environ.get("MATCH_LAYOUT", "kestrel")]()
FPS = LAYOUT.fps
PERIOD_S = 1 / FPS
TAI_AHEAD_S = 37
PATHS = LAYOUT.paths

CAMERA_PORT = 5000
LEG_PORTS = (6000, 6500)
NODE_PORT = 7000
PORTS_A_PATH = 2  # control, and one worker
ALL_PORTS = (CAMERA_PORT, NODE_PORT + (1 + PATHS) * PORTS_A_PATH - 1)
DESK_PORT = 8080
METRICS_PORT = 9100

HUBS = list(LAYOUT.routers)
REGIONS = LAYOUT.regions
TRUCKS = LAYOUT.trucks()
VENUES = list(LAYOUT.cameras)
CAMERAS = [f"{venue}/cam{number + 1}" for venue in VENUES for number in range(LAYOUT.cameras[venue])]
ONE_WAY_MS = LAYOUT.one_way_ms
PRODUCTIONS = LAYOUT.productions
OUTPUTS = {output: production for production in PRODUCTIONS for output in production.output_names}


def parent(name: str) -> str:
    return name.split("/")[0]


CHOICES = {production.name: [camera for camera in CAMERAS if parent(camera) in production.venues]
           for production in PRODUCTIONS}
INITIAL = {output: [CHOICES[production.name][(6 * index + 3 * layer) % len(CHOICES[production.name])]
                    for layer in range(production.layers)]
           for index, (output, production) in enumerate(OUTPUTS.items())}


@dataclass(frozen=True)
class Stream:
    """One layer of an output, as one of a hub's pairs of receivers sends it."""
    hub: str
    pair: int
    output: str
    layer: int

    def port(self, leg: int) -> int:
        return LEG_PORTS[leg] + 2 * STREAMS.index(self)

    def playout(self, frame: int) -> float:
        return capture(frame) + OUTPUTS[self.output].delay_s + OUTPUTS[self.output].window_s

    def __str__(self) -> str:
        return f"{self.output}.{self.layer + 1}@{self.hub}"


def pair_for(hub: str, output: str) -> int:
    return [name for name in OUTPUTS if hub in OUTPUTS[name].deliver].index(output) % LAYOUT.pairs(hub)


STREAMS = [Stream(hub, pair_for(hub, output), output, layer) for output, production in OUTPUTS.items()
           for hub in production.deliver for layer in range(production.layers)]
PAIRS = [(hub, pair) for hub in HUBS for pair in range(LAYOUT.pairs(hub))]


def capture(frame: int) -> float:
    return frame / FPS - TAI_AHEAD_S


def frame_at(unix_s: float) -> int:
    return int((unix_s + TAI_AHEAD_S) * FPS)


def camera_port(camera: str) -> int:
    return CAMERA_PORT + 2 * (int(camera.split("/cam")[1]) - 1)


def path_ports(path: int) -> tuple[int, int]:
    return NODE_PORT + path * PORTS_A_PATH, NODE_PORT + (path + 1) * PORTS_A_PATH - 1


def gateways(venue: str) -> list[str]:
    return [f"{venue}/g1", f"{venue}/g2"]


def routers(hub: str) -> list[str]:
    return [f"{hub}/r{number + 1}" for number in range(LAYOUT.routers[hub])]


def receivers(hub: str, pair: int = 0) -> list[str]:
    return [f"{hub}/receiver{2 * pair + 1}", f"{hub}/receiver{2 * pair + 2}"]


def monitors(hub: str, pair: int = 0) -> list[str]:
    return [f"{hub}/monitor{2 * pair + 1}", f"{hub}/monitor{2 * pair + 2}"]


def pair_of(machine: str) -> tuple[str, int]:
    """Of a receiver or a monitor."""
    return next(pair for pair in PAIRS if machine in receivers(*pair) + monitors(*pair))


def camera_machines(venue: str) -> list[str]:
    truck = next(truck for truck, venues in TRUCKS.items() if venue in venues)
    return [f"{truck}/cameras1", f"{truck}/cameras2"]


def region_of(site: str) -> str:
    """Of a venue, a truck or a hub."""
    return next((region for region, venues in REGIONS.items() if TRUCKS.get(site, [site])[0] in venues), site)


ROLES = {
    **{name: "gateway" for venue in VENUES for name in gateways(venue)},
    **{name: "cameras" for venue in VENUES for name in camera_machines(venue)},
    **{name: "router" for hub in HUBS for name in routers(hub)},
    **{name: "receiver" for pair in PAIRS for name in receivers(*pair)},
    **{name: "monitor" for pair in PAIRS for name in monitors(*pair)},
    **{f"{hub}/desk": "desk" for hub in HUBS},
}


def team_of(machine: str) -> list[str]:
    """The nodes that may have to cover for it, and itself."""
    if ROLES[machine] == "router":
        return [name for name, role in ROLES.items() if role == "router"]
    return gateways(parent(machine)) if ROLES[machine] == "gateway" else receivers(*pair_of(machine))
