"""All that the outside of a show sent and saw. Times are TAI seconds on the harness's own clock."""

import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

FPS = 50
PERIOD_S = 1 / FPS
TAI_AHEAD_S = 37
ROUNDING_S = 1  # of a token's expiry
SILENCE = "silence"
RESTART_S = 3.5  # from restarting a venue, a receiver or several routers, to capture: within 4 s to playout


def now() -> float:
    return time.time() + TAI_AHEAD_S


def frame_now() -> int:
    return int(now() * FPS)


def timecode(frame: int) -> str:
    second, place = divmod(frame, FPS)
    return time.strftime(f"%T:{place:02}", time.gmtime(second - TAI_AHEAD_S))


def sleep_until(instant: float) -> None:
    time.sleep(max(0, instant - now()))


@dataclass
class Frame:
    """One layer of one frame, as a receiver sent it over RTP."""

    receiver: str
    output: str
    layer: int
    number: int  # from the RTP timestamp
    at: float  # the kernel's stamp on its first packet
    repeat: bool
    camera: str  # from the pixels
    captured: int  # from the pixels
    intact: bool
    ssrc: int
    sequence: int  # of its first packet
    packets: int
    digest: int  # of its packets, headers included


@dataclass
class Sound:
    """One level of one frame, as a receiver sent it over RTP."""

    receiver: str
    output: str
    level: int
    number: int  # from the RTP timestamp
    at: float  # the kernel's stamp on its last packet
    source: str  # from the samples, and empty if they are damaged
    captured: int  # from the samples
    faded: bool  # its first 4 ms are not the source's
    digest: int  # of its packets, headers included


@dataclass
class Guest:
    """An operator whose token is soon withdrawn, or expires."""

    name: str
    desk: str  # on whose machine it was added and withdrawn
    added: float
    ending: float  # it ended between these two
    ended: float
    expires: bool


@dataclass
class Exchange:
    """One try of one command. The status is 0 if no answer came."""

    operator: str
    desk: str
    route: str
    body: Json  # with what it stands for, if it names a salvo, a preview or a timecode
    sent: float
    answered: float
    status: int
    answer: Json
    due_status: int = 200  # another for a request that is bad on purpose
    in_volley: bool = False  # sent on one WebSocket, with its sender's others in flight
    held: bool = False  # it waited at a stopped desk for longer than its patience
    writing_s: float = 0  # from `sent` until the operator's thread began to write the request's last bytes


@dataclass
class Fault:
    name: str
    start: float
    end: float
    # The venues, cameras, productions and receivers that the docs allow to repeat, and for how long afterwards.
    excuses: list[str] = field(default_factory=list)
    recover_s: float = 0
    stopped: list[str] = field(default_factory=list)  # nodes that were not running
    unreachable: list[str] = field(default_factory=list)  # desks with no way to the routers
    back_after_s: float | None = None  # from a lone router's restart to its voting
    starved: list[str] = field(default_factory=list)  # productions that run, but can reach no venue
    weak_after_take: list[str] = field(default_factory=list)  # productions whose slack is leases, in a short stop
    deafened: list[str] = field(default_factory=list)  # twin receivers that heard nobody, and so owe no repeat
    slows: str = ""  # a router


@dataclass
class AsRun:
    """An export of the as-run log, which must be complete between these frames."""

    first: int
    last: int
    cuts: list[Json]
    productions: list[str]
    alone: str = ""  # the only router that was running, if the others were not


@dataclass
class Record:
    first: int  # the frames that are judged
    last: int
    initial: dict[str, list[str]]
    delay_s: dict[str, float]  # by production
    playout_s: dict[str, dict[str, float]]  # by output and receiver, as the desk states it
    frames: list[Frame]
    exchanges: list[Exchange]
    faults: list[Fault]
    as_runs: list[AsRun]
    stalls: list[tuple[float, float]]  # a core stopped, or the harness's relay or cameras were late
    core_stalls: list[tuple[float, float]]  # the first kind alone
    waits: list[tuple[float, float]]  # stalls, and times at which the disk was slow
    late_notes: list[tuple[float, float]]  # the relay held a packet between twin receivers for longer than a LAN would
    deaths: list[str]  # nodes that exited unasked
    cold_ways_s: dict[str, float]  # from each cold camera to the production "home"
    slack_s: float  # by which that production's cuts are decided earlier
    with_sound: list[str]  # outputs
    sounds: list[Sound]
    guests: list[Guest]
    replacing_secret: list[dict[str, str]]  # after each step, each node's alarm
    short_stops: list[tuple[float, float]]  # of a core, too short to be stalls
    desk_ways_s: dict[str, float]  # from each desk to the production "home"

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @staticmethod
    def load(path: Path) -> "Record":
        fields = json.loads(path.read_text())
        for name, kind in {"frames": Frame, "exchanges": Exchange, "faults": Fault, "as_runs": AsRun,
                           "sounds": Sound, "guests": Guest}.items():
            fields[name] = [kind(**row) for row in fields[name]]
        return Record(**fields)

    def stalled_s(self, start: float, end: float) -> float:
        return _overlap_s(self.stalls, start, end)

    def waited_s(self, start: float, end: float) -> float:
        """A slow disk excuses a slow answer or restart, and never a frame."""
        return _overlap_s(self.waits, start, end)

    def notes_were_late(self, playout: float) -> bool:
        return _overlap_s(self.late_notes, playout - PERIOD_S / 4, playout) > 0

    def stopped_in_playout(self, playout: float) -> bool:
        return _overlap_s(self.short_stops, playout, playout + PERIOD_S) > 0

    def excused(self, names: set[str], start: float, end: float) -> bool:
        return any(start <= fault.end + fault.recover_s and fault.start <= end and names.intersection(fault.excuses)
                   for fault in self.faults)


def _overlap_s(spans: list[tuple[float, float]], start: float, end: float) -> float:
    return sum(max(0, min(end, to) - max(start, since)) for since, to in spans)


def parent(name: str) -> str:
    """The site of a node or camera, or the production of an output."""
    return name.split("/")[0]
