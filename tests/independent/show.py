"""The show under test, and its file: two venues, three hubs, and a production of each kind, with one downstream."""

import itertools
import random
import socket

from record import Json, parent

PATHS = 4
FIRST_PORT = 7000
PORTS_A_PATH = 2  # control, and one worker
DESK_PORT = 8080
METRICS_PORT = 9100
LINES = 16
WIDTH = 96
LIGHT_WIDTH = 16  # 512 bytes a picture, so that even a split screen fits in one packet
SPARE_OUTPUT = "world/spare"  # a reload adds it

VENUES = ["porto", "turin"]
TWIN_GATEWAYS = ["turin/g1", "turin/g2"]
TWIN_RECEIVERS = ["london/left", "london/right"]
HUBS = ["london", "paris", "oslo"]
CAMERAS = [f"{venue}/cam{number}" for venue in VENUES for number in (1, 2, 3)]
COLD_CAMERAS = [f"{venue}/cam4" for venue in VENUES]  # Nobody previews them, and only "quiet" takes them.
ALL_CAMERAS = CAMERAS + COLD_CAMERAS
ROUTERS = {"world": ["london/r1", "paris/r1", "oslo/r1"], "home": ["london/r1", "london/r2", "london/r3"],
           "national": ["london/r1", "london/r2", "london/r3"]}
RECEIVERS = {"world": ["london/receiver", "paris/receiver"], "home": ["london/receiver", *TWIN_RECEIVERS],
             "national": TWIN_RECEIVERS}
CASCADES = {"world/main": RECEIVERS["world"], "home/main": TWIN_RECEIVERS}  # with the receivers that send each on
DOWNSTREAM = "national/main"
DESKS = [f"{hub}/desk" for hub in HUBS]
ROLES = {
    **dict.fromkeys(["porto", *TWIN_GATEWAYS], "venue"),
    **dict.fromkeys(ROUTERS["world"] + ROUTERS["home"], "router"),
    **dict.fromkeys(RECEIVERS["world"] + TWIN_RECEIVERS, "receiver"),
    **dict.fromkeys(DESKS, "desk"),
}
NODES = list(ROLES)
DELAY_MS = {"world": 300, "home": 200, "national": 580}
SLACK_MS = 80
BLACK_STILL = "still/black"
FALLBACKS = ["turin/cam3", BLACK_STILL]
FALLBACK_AFTER_MS = 400

# A busy output soon hides a lost switch under the next. So "quiet" is cut only around each fault.
# Only "guarded" has fallbacks, and it is cut only to put it back after each fault.
INITIAL = {
    "world/main": ["porto/cam1"],
    "world/split": ["porto/cam2", "turin/cam1"],
    "world/quiet": ["turin/cam2"],
    "world/guarded": ["porto/cam2", "turin/cam2"],
    "home/main": ["porto/cam3"],
    "home/clean": ["turin/cam3"],
    "home/quiet": ["porto/cam1"],
    "home/guarded": ["porto/cam2"],
    DOWNSTREAM: ["world/main"],
}
QUIET = [output for output in INITIAL if output.endswith("/quiet")]
GUARDED = [output for output in INITIAL if output.endswith("/guarded")]
STREAMS = [(receiver, output, layer) for output, cameras in INITIAL.items()
           for receiver in RECEIVERS[parent(output)] for layer in range(len(cameras))]

# Each camera has a sound, and each venue a mix. An output's first level follows the picture, and its second the venue.
SOUND_FORMAT = 'format = "L16/48000/1"'
SOUNDS = [f"{camera}/sound" for camera in ALL_CAMERAS] + [f"{venue}/mix" for venue in VENUES]
FOLLOWS = ["picture", "venue"]
WITH_SOUND = ["world/main", "home/main", "home/quiet", DOWNSTREAM]
SOUND_STREAMS = [(receiver, output, level) for output in WITH_SOUND for receiver in RECEIVERS[parent(output)]
                 for level in range(len(FOLLOWS))]

SALVOS: dict[str, Json] = {
    "world/Half time": {"changes": {"world/main": ["turin/cam1"], "world/split": [None, "porto/cam3"]},
                        "sound": {"world/main": [None, "porto/mix"]}},
    "world/Kick-off": {"changes": {"world/main": ["porto/cam2"], "world/split": ["turin/cam3", "turin/cam2"]},
                       "sound": {"world/main": ["follow", "follow"]}},
    "home/Studio": {"changes": {"home/main": ["turin/cam2"], "home/clean": ["porto/cam1"]}},
}

Address = tuple[str, int]


def nodes_at(site: str) -> list[str]:
    return [node for node in NODES if parent(node) == site]


def twin_of(receiver: str) -> str | None:
    return dict(zip(TWIN_RECEIVERS, reversed(TWIN_RECEIVERS))).get(receiver)


class Show:
    """A seed's delays, protection and pictures, on a loopback subnet that this run has to itself."""

    def __init__(self, seed: int, short: bool) -> None:
        self.seed = seed
        # Sound and a third production take a seed from two cores to nearly four, and a short run must be light.
        plain = short or seed % 5 > 2
        self.productions = [name for name in ROUTERS if not plain or name != parent(DOWNSTREAM)]
        self.initial = {output: INITIAL[output] for output in INITIAL if parent(output) in self.productions}
        self.with_sound = [] if plain else WITH_SOUND
        self.sounds = [] if plain else SOUNDS
        self.salvos = {name: {"changes": salvo["changes"]} if plain else salvo for name, salvo in SALVOS.items()}
        self.protection = "duplicate" if seed % 3 == 0 else "coded"
        self.width = LIGHT_WIDTH if seed % 4 == 0 else WIDTH
        self.leases = seed % 4 != 2
        draw = random.Random(seed)
        self.delays_ms = {frozenset(pair): [draw.randint(20, 80) for _ in range(PATHS)]
                          for pair in itertools.combinations(VENUES + HUBS, 2)}
        # The subnet is named after a port that the kernel gave to this run alone.
        self._claim = socket.create_server(("127.0.0.1", 0))
        port = self._claim.getsockname()[1]
        self._subnet = f"127.{port >> 8}.{port & 255}"

    def front(self, node: str) -> str:
        """Where other nodes send: the relay."""
        return f"{self._subnet}.{10 + NODES.index(node)}"

    def host(self, node: str) -> str:
        return f"{self._subnet}.{110 + NODES.index(node)}"

    def camera_inputs(self, camera: str) -> list[Address]:
        return [(self.host(gateway), 5000 + 2 * ALL_CAMERAS.index(camera)) for gateway in nodes_at(parent(camera))]

    def sound_inputs(self, sound: str) -> list[Address]:
        return [(self.host(gateway), 6000 + 2 * SOUNDS.index(sound)) for gateway in nodes_at(parent(sound))]

    def way_s(self, camera: str) -> float:
        """From its venue to London, by the second quickest path."""
        return sorted(self.delays_ms[frozenset((parent(camera), "london"))])[1] / 1000

    def desk_way_s(self, desk: str) -> float:
        """To London, by the quickest path, since a command goes on all."""
        return min(self.delays_ms.get(frozenset((parent(desk), "london")), [0])) / 1000

    def monitor_input(self, stream: tuple[str, str, int]) -> Address:
        return f"{self._subnet}.200", 5000 + 2 * STREAMS.index(stream)

    def speaker_input(self, stream: tuple[str, str, int]) -> Address:
        return f"{self._subnet}.200", 6000 + 2 * SOUND_STREAMS.index(stream)

    def text(self, spare_output: bool = False) -> str:
        picture_format = f'format = "raw {self.width}x{LINES} 4:2:2 8-bit"'
        lines = ['name = "independent"', "[video]", 'fps = "50"', f"mbps = {1.3 * self.width / WIDTH:.2f}",
                 "[network]", f"paths = {PATHS}", f'protection = "{self.protection}"']
        for pair, delays in self.delays_ms.items():
            lines += ["[[link]]", f"between = {sorted(pair)}", f"delay_ms = {delays}"]
        for venue in VENUES:
            lines += ["[[venue]]", f'name = "{venue}"', picture_format, *self._gateways_and_cameras(venue)]
        for hub in HUBS:
            lines += ["[[hub]]", f'name = "{hub}"']
            for node in nodes_at(hub):
                lines += [f"[[hub.{ROLES[node]}]]", _name(node), *self._node(node)]
                if ROLES[node] == "desk":
                    lines.append(f'listen = "{self.host(node)}:{DESK_PORT}"')
                if node == TWIN_RECEIVERS[1]:
                    lines.append(f'twin_of = "{TWIN_RECEIVERS[0].split("/")[1]}"')
        for production in self.productions:
            survive = "hub" if production == "world" else "router"
            lines += ["[[production]]", f'name = "{production}"', 'hub = "london"', f'survive = "{survive}"',
                      f"delay_ms = {DELAY_MS[production]}", f"deliver = {RECEIVERS[production]}",
                      f"routers = {ROUTERS[production]}", picture_format]
            if production == "home" and not self.leases:
                lines.append(f"slack_ms = {SLACK_MS}")
            if production == parent(DOWNSTREAM):
                lines.append(f"cascade = {list(CASCADES)}")
            for output in (output for output in INITIAL if parent(output) == production):
                lines += self._output(output)
            for name, salvo in self.salvos.items():
                lines += _salvo(name, salvo) if parent(name) == production else []
            if spare_output and production == parent(SPARE_OUTPUT):
                lines += ["[[production.output]]", _name(SPARE_OUTPUT), f"initial = {CAMERAS[-1:]}"]
        return "\n".join(lines) + "\n"

    def _gateways_and_cameras(self, venue: str) -> list[str]:
        lines = self._node(venue) if venue in NODES else []
        for gateway in (gateway for gateway in TWIN_GATEWAYS if parent(gateway) == venue):
            lines += ["[[venue.gateway]]", _name(gateway), f'rtp_bind = "{self.host(gateway)}"', *self._node(gateway)]
        for camera in (camera for camera in ALL_CAMERAS if parent(camera) == venue):
            lines += ["[[venue.camera]]", _name(camera), _rtp_in(self.camera_inputs(camera))]
            if (sound := f"{camera}/sound") in self.sounds:
                lines += ["[venue.camera.sound]", _rtp_in(self.sound_inputs(sound)), SOUND_FORMAT]
        if (mix := f"{venue}/mix") in self.sounds:
            lines += ["[[venue.sound]]", _name(mix), _rtp_in(self.sound_inputs(mix)), SOUND_FORMAT]
        return lines

    def _node(self, node: str) -> list[str]:
        return [f'address = "{self.front(node)}:{FIRST_PORT}"', f'bind = "{self.host(node)}:{FIRST_PORT}"',
                "workers = 1", f'metrics = "{self.host(node)}:{METRICS_PORT}"']

    def _output(self, output: str) -> list[str]:
        layers = range(len(INITIAL[output]))
        receivers = RECEIVERS[parent(output)]
        monitors = {receiver: [self.monitor_input((receiver, output, layer)) for layer in layers]
                    for receiver in receivers}
        levels = []
        for level, follow in enumerate(FOLLOWS if output in self.with_sound else []):
            speakers = {receiver: [self.speaker_input((receiver, output, level))] for receiver in receivers}
            levels += ["[[production.output.sound]]", SOUND_FORMAT, f'follow = "{follow}"', _rtp_out(speakers)]
        fallbacks = [f"fallback = {[source.removeprefix('still/') for source in FALLBACKS]}",
                     f"fallback_after_ms = {FALLBACK_AFTER_MS}"] if output in GUARDED else []
        return ["[[production.output]]", _name(output), f"layers = {len(layers)}", f"initial = {INITIAL[output]}",
                _rtp_out(monitors), *fallbacks, *levels]


def _rtp_in(gateways: list[Address]) -> str:
    host, port = gateways[0]
    return f'rtp = "{host if len(gateways) == 1 else "0.0.0.0"}:{port}"'


def _rtp_out(devices: dict[str, list[Address]]) -> str:
    to = {receiver: list(map(_joined, addresses)) for receiver, addresses in devices.items()}
    second_leg = to.pop(TWIN_RECEIVERS[1], None)
    tables = [f'{{ receiver = "{receiver}", to = {to[receiver]}'
              + (f", twin = {{ to = {second_leg} }} }}" if twin_of(receiver) else " }") for receiver in to]
    return f"rtp = [{', '.join(tables)}]"


def _salvo(name: str, salvo: Json) -> list[str]:
    lines = ["[[production.salvo]]", _name(name)]
    for output, cameras in salvo["changes"].items():
        lines += ["[[production.salvo.cuts]]", f'output = "{output.split("/")[1]}"',
                  f"camera = {[camera or 'keep' for camera in cameras]}"]
        if sounds := salvo.get("sound", {}).get(output):
            lines.append(f"sound = {[sound or 'keep' for sound in sounds]}")
    return lines


def _name(full_name: str) -> str:
    return f'name = "{full_name.split("/")[1]}"'


def _joined(address: Address) -> str:
    return f"{address[0]}:{address[1]}"
