"""The record's tries, gathered into commands, and what each command's answers oblige the outputs to do."""

import itertools
import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from record import FPS, PERIOD_S, Exchange, Json, Record, parent

Cameras = tuple[str, ...]


@dataclass
class Command:
    tries: list[Exchange]  # in the order of their answers
    production: str
    result: str = "unknown"
    frame: int = 0
    cancel: str = "refused"  # the result of the attempt to cancel it, if there was one

    @property
    def body(self) -> Json:
        return self.tries[0].body

    @property
    def route(self) -> str:
        return self.tries[0].route

    @property
    def name(self) -> tuple[str, int]:
        return f"{self.tries[0].operator}/{self.body['sender']}", self.body["sequence"]

    @property
    def exact(self) -> bool:
        return "frame" in self.body

    @property
    def sent(self) -> float:
        return min(exchange.sent for exchange in self.tries)

    @property
    def written(self) -> float:
        return min(exchange.sent + exchange.writing_s for exchange in self.tries)

    @property
    def settled(self) -> Exchange:
        """The first try that got a definite answer, or else the last."""
        return next((one for one in self.tries if one.answer.get("result") in ("ack", "refused")), self.tries[-1])

    def accepted_frames(self, record: Record) -> range:
        """Rules 1 and 2 of docs/switching.md. The press came somewhere within its frame."""
        leaving_at_press = self.body["pressed_frame"] - round(record.delay_s[self.production] * FPS)
        first = max(leaving_at_press, self.body.get("frame", self.body.get("not_before", 0)))
        if "patience_ms" in self.body:
            last = leaving_at_press + self.body["patience_ms"] * FPS // 1000 + 1
        else:
            last = self.body["pressed_frame"] + FPS + 1
        return range(first, self.body.get("frame", self.body.get("not_after", last)) + 1)

    def is_booking(self, record: Record) -> bool:
        """Exact, or with a first frame that leaves a second or more after the press, to within a frame."""
        ahead_s = (self.body.get("not_before", 0) - self.body["pressed_frame"]) * PERIOD_S
        return self.exact or ahead_s + record.delay_s[self.production] > 1 - 1.5 * PERIOD_S

    def __str__(self) -> str:
        return f"{self.route} {json.dumps(self.body)} by {self.tries[0].operator}"


def after(change: Sequence[str | None], cameras: Sequence[str]) -> tuple[str, ...]:
    """What an output shows once a take has changed the layers that it names."""
    return tuple(new or old for new, old in zip(change, cameras, strict=True))


def logged_cuts(record: Record) -> dict[tuple[str, int], Json]:
    return {(cut["output"], cut["frame"]): cut for export in record.as_runs for cut in export.cuts}


def fallback_cuts(record: Record) -> dict[tuple[str, int], Json]:
    """Nobody is answered for these, so only the as-run log tells of them."""
    return {place: cut for place, cut in logged_cuts(record).items() if cut.get("fallback")}


def commands_of(record: Record) -> list[Command]:
    found: dict[str, Command] = {}
    for exchange in sorted(record.exchanges, key=lambda exchange: exchange.answered):
        body = exchange.body
        production = body.get("production") or parent(body.get("output") or next(iter(body["changes"])))
        command = found.setdefault(f"{exchange.operator} {body}", Command([], production))
        command.tries.append(exchange)
    for command in found.values():
        command.result = command.settled.answer.get("result", "unknown") if command.settled.due_status == 200 \
            else "refused"
        command.frame = command.settled.answer.get("frame") or 0
    bookings = {command.name: command for command in found.values() if command.exact}
    for command in found.values():
        if command.route == "cancels":
            bookings[command.body["booking"]["sender"], command.body["booking"]["sequence"]].cancel = command.result
    return list(found.values())


def certain_takes(commands: list[Command]) -> list[Command]:
    return [take for take in commands if take.route == "takes" and take.result == "ack" and take.cancel == "refused"]


def possible_cuts(record: Record, commands: list[Command]) -> Iterator[tuple[Command, int]]:
    """Where a take with no definite answer may show: where the as-run log has it, or where the log cannot know."""
    logged = {(cut["sender"], cut["sequence"], cut["frame"]) for export in record.as_runs for cut in export.cuts}
    for take in commands:
        if take.route == "takes" and "unknown" in (take.result, take.cancel):
            unsaved = [range(int(fault.start * FPS) - FPS, int(fault.end * FPS)) for fault in record.faults
                       if fault.stopped and take.production in fault.excuses]
            for number in take.accepted_frames(record):
                if ((*take.name, number) in logged or number > record.as_runs[-1].last
                        or any(number in frames for frames in unsaved)):
                    yield take, number


class Track:
    """What the answers allow on an output's layers ("changes") or sound levels ("sound"), frame after frame."""

    def __init__(self, record: Record, commands: list[Command], output: str, key: str, initial: list[str]) -> None:
        commands = [take for take in commands if output in take.body.get(key, {})]
        self.cuts = {take.frame: take.body[key][output] for take in certain_takes(commands)}
        self._maybe = defaultdict(list)
        for take, number in possible_cuts(record, commands):
            self._maybe[number].append(take.body[key][output])
        self._cold_starts = {int(fault.end / PERIOD_S) for fault in record.faults
                             if fault.stopped and parent(output) in fault.excuses}
        self.allowed = {tuple(initial)}
        self._since_last_ack = set(self.allowed)

    def advance(self, number: int) -> set[Cameras]:
        if number in self.cuts:
            self.allowed = {after(self.cuts[number], sources) for sources in self.allowed}
            self._since_last_ack = set(self.allowed)
        elif number in self._maybe:
            self.allowed = self.allowed | set(itertools.starmap(after, itertools.product(self._maybe[number],
                                                                                         self.allowed)))
            self._since_last_ack |= self.allowed
        # A take that was never acknowledged may be gone again after a cold start.
        if number in self._cold_starts:
            self.allowed = self.allowed | self._since_last_ack
        return self.allowed
