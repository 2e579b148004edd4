"""Sets the monitors' records against the acknowledged takes, and lists every bad frame with what went on around it."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate, pairwise
from operator import itemgetter
from pathlib import Path

from merge import ABSENCES, Sight
from plan import Plan
from record import Json, read_record
from shape import (CAMERAS, FPS, HUBS, INITIAL, OUTPUTS, PAIRS, PERIOD_S, ROLES, STREAMS, Stream,
                   camera_machines, capture, frame_at, gateways, monitors, parent, receivers, routers)

Span = tuple[float, float]
OUTAGES = ("kill", "pause", "isolate", "power_cut")
BOTH_OUT_S = PERIOD_S / 2  # A shorter stop costs no frame, says docs/rtp.md.
ANSWERED_FRAMES = 10 * FPS


@dataclass
class Stretch:
    """Frames in a row that fared alike."""
    stream: Stream
    frames: range
    verdict: str
    camera: str  # the one that was due
    sights: list[Sight]


def verdict_of(sights: list[Sight], due_camera: str) -> str:
    """What is wrong at either monitor is wrong. What is missing or late at only one is that monitor's own doing."""
    if any(sight.camera not in (None, CAMERAS.index(due_camera)) for sight in sights):
        return "wrong"
    verdicts = [sight.verdict for sight in sights]
    flaws = [verdict for verdict in verdicts if verdict not in ("good", *ABSENCES)]
    return flaws[0] if flaws else min(verdicts, key=("good", *ABSENCES).index)


def stretches(stream: Stream, frames: range, cuts: dict[int, str], seen: list[dict[int, Sight]]) -> Iterator[Stretch]:
    """`cuts` and `seen` have only the frames at which something changes, the first among them."""
    changes = sorted(frame for frame in set(cuts).union(*seen) if frame in frames)
    camera, sights = cuts[frames.start], [sights[frames.start] for sights in seen]
    for frame, after in pairwise([*changes, frames.stop]):
        camera = cuts.get(frame, camera)
        sights = [changing.get(frame, sight) for changing, sight in zip(seen, sights)]
        yield Stretch(stream, range(frame, after), verdict_of(sights, camera), camera, sights)


def spans_of(lines: Iterable[Json]) -> list[Span]:
    return [(line["since"], line["until"]) for line in lines]


def joined(spans: list[Span]) -> list[Span]:
    whole: list[Span] = []
    for since, until in sorted(spans):
        if whole and since <= whole[-1][1]:
            whole[-1] = (whole[-1][0], max(until, whole[-1][1]))
        else:
            whole.append((since, until))
    return whole


def within(spans: list[Span], window: Span) -> list[Span]:
    """`spans` are joined."""
    last = bisect_right(spans, (window[1],))
    return [span for span in spans[max(0, last - 100):last] if span[1] > window[0]]


class Run:
    def __init__(self, plan: Plan, folder: Path) -> None:
        self._plan = plan
        self._events = {name: list(read_record(folder, name, "events")) for name in ROLES}
        self._start_s: float = self._events[next(iter(ROLES))][0]["at"]
        self._takes = [take for hub in HUBS for take in read_record(folder, f"{hub}/desk", "takes")]
        self._sights = {name: list(read_record(folder, name, "sights")) for pair in PAIRS for name in monitors(*pair)}
        self._changes = list(read_record(folder, f"{HUBS[0]}/desk", "changes"))
        self._stalls = {name: joined(spans_of(read_record(folder, name, "stalls"))) for name in ROLES}
        self._lags = {name: list(read_record(folder, name, "lags")) for name in ROLES}
        self._out = {name: joined(self._stalls[name] + spans_of(
            event for event in self._logged(name, "fault") if plan.faults[event["number"]].kind in OUTAGES))
            for name in ROLES}
        self._ended = all(self._logged(name, "end") for name in ROLES)
        reached = min(max(line.get("before", 0) for line in lines) for lines in self._sights.values())
        first = frame_at(self._start_s)
        self._planned = range(first, first + int(plan.duration_s * FPS))
        self.frames = range(first, min(self._planned.stop, reached - (0 if self._ended else ANSWERED_FRAMES)))
        every = [stretch for index in range(len(STREAMS)) for stretch in self._judge(index)]
        self.good = [stretch for stretch in every if stretch.verdict == "good"]
        self.bad = sorted((bad for bad in every if bad.verdict != "good"), key=lambda bad: bad.frames.start)

    def _logged(self, machine: str, kind: str) -> list[Json]:
        return [event for event in self._events[machine] if event["event"] == kind]

    def _judge(self, index: int) -> Iterator[Stretch]:
        stream = STREAMS[index]
        cuts = {self.frames.start: INITIAL[stream.output][stream.layer]}
        cuts |= {max(take["frame"], self.frames.start): take["changes"][stream.output][stream.layer]
                 for take in sorted((take for take in self._takes if take["result"] == "ack"), key=itemgetter("frame"))
                 if stream.output in take["changes"]}
        seen = [{line["frame"]: Sight(*line["sight"]) for line in self._sights[name] if line.get("stream") == index}
                for name in monitors(stream.hub, stream.pair)]
        return stretches(stream, self.frames, cuts, seen)

    def is_troubled(self, machine: str, window: Span) -> bool:
        """It was out for a quarter of a period, in all."""
        return sum(min(until, window[1]) - max(since, window[0])
                   for since, until in within(self._out[machine], window)) >= PERIOD_S / 4

    def _both_out(self, twins: list[str], window: Span) -> bool:
        return any(min(one[1], other[1]) - max(one[0], other[0]) >= BOTH_OUT_S
                   for one in within(self._out[twins[0]], window) for other in within(self._out[twins[1]], window))

    def is_apart(self, bad: Stretch, frame: int) -> bool:
        """Both twins were out at once, when it was their turn with this frame. That explains no false picture."""
        playout, delay_s = bad.stream.playout(frame), OUTPUTS[bad.stream.output].delay_s
        return bad.verdict in ("repeat", *ABSENCES) and (
            self._both_out(receivers(bad.stream.hub, bad.stream.pair), (playout - PERIOD_S, playout + PERIOD_S))
            or self._both_out(gateways(parent(bad.camera)), (capture(frame), capture(frame) + delay_s)))

    def counts(self) -> tuple[Counter[str], Counter[str]]:
        """Bad frames by verdict: those that count, and those that are counted apart."""
        counts: tuple[Counter[str], Counter[str]] = (Counter(), Counter())
        for bad in self.bad:
            for frame in bad.frames:
                counts[self.is_apart(bad, frame)][bad.verdict] += 1
        return counts

    def moments(self) -> list[list[Stretch]]:
        moments: list[list[Stretch]] = []
        reach = 0
        for bad in self.bad:
            if bad.frames.start > reach:
                moments.append([])
            moments[-1].append(bad)
            reach = max(reach, bad.frames.stop + FPS // 2)
        return moments

    def trace(self, moment: list[Stretch]) -> Iterator[str]:
        since, until = capture(moment[0].frames.start), capture(max(bad.frames.stop for bad in moment))
        verdicts = Counter(bad.verdict + " (apart)" * self.is_apart(bad, frame)
                           for bad in moment for frame in bad.frames)
        yield f"at {since - self._start_s:.2f} s (Unix {since:.2f}), over {until - since:.2f} s: {dict(verdicts)}"
        for fault in self._plan.faults:
            if fault.at_s - 1 < until - self._start_s and since - self._start_s < fault.at_s + fault.for_s + 5:
                yield f"  fault: {fault}"
        shown: dict[str, list[str]] = defaultdict(list)
        for bad in moment:
            legs = " ".join("/".join(sight.legs) for sight in bad.sights)
            shown[f"{bad.verdict}, legs {legs}"].append(
                f"{bad.stream} {bad.camera} +{bad.frames.start - moment[0].frames.start}x{len(bad.frames)}")
        for what, streams in shown.items():
            yield f"  {what}: {'; '.join(streams[:6])}{'; ...' * (len(streams) > 6)}"
        near = {name for bad in moment for name in (
            *gateways(parent(bad.camera)), *camera_machines(parent(bad.camera)),
            *receivers(bad.stream.hub, bad.stream.pair), *monitors(bad.stream.hub, bad.stream.pair),
            *routers(bad.stream.hub),
            *(router for hub in HUBS for router in routers(hub) if OUTPUTS[bad.stream.output].survives_a_hub))}
        delay_s = max(OUTPUTS[bad.stream.output].delay_s for bad in moment)
        window = (since - delay_s, until + 2 * delay_s)
        for name in sorted(near):
            troubles = {f"{name} stalled": self._stalls[name]}
            for lag in (lag for lag in self._lags[name] if window[0] < lag["until"] and lag["since"] < window[1]):
                troubles.setdefault(f"{lag['sender']} to {name} lagged", []).append((lag["since"], lag["until"]))
            for trouble, spans in troubles.items():
                if spans := within(joined(spans), window):
                    yield f"  {trouble}, in ms from the capture: " + ", ".join(
                        f"{(start - since) * 1000:.0f} to {(end - since) * 1000:.0f}" for start, end in spans[:8])

    def complaints(self) -> Iterator[str]:
        if self.frames != self._planned or not self._ended:
            yield "the run is not whole"
        for name in ROLES:
            for death in self._logged(name, "death"):
                yield f"{name} exited by itself with status {death['status']}"
        for change in (change for change in self._changes if change["status"]):
            yield f"the change at {change['since'] - self._start_s:.0f} s failed: {change['words']}"
        if unknown := sum(take["result"] == "unknown" for take in self._takes):
            yield f"{unknown} takes had no definite answer"
        if sum(take["result"] == "ack" for take in self._takes) <= 0.9 * len(self._takes):
            yield "under nine in ten takes were acknowledged"
        if any(take["result"] == "ack" and take["exact"] not in (None, take["frame"]) for take in self._takes):
            yield "an exact take was given another frame"

    def summary(self) -> Iterator[str]:
        counted, apart = self.counts()
        done = {event["number"] for name in ROLES for event in self._logged(name, "fault")}
        yield f"seed {self._plan.seed}: {len(self.frames) / FPS:.0f} s, {len(self.frames) * len(STREAMS)} frames"
        yield f"faults: {len(done)} {dict(Counter(self._plan.faults[number].kind for number in done))}"
        yield f"changes: {len(self._changes)}"
        yield f"takes: {dict(Counter(take['result'] for take in self._takes))}"
        waits = sorted(take["answered_ms"] for take in self._takes if take["exact"] is None)
        yield f"from press to answer: median {waits[len(waits) // 2]} ms, p99 {waits[len(waits) * 99 // 100]} ms"
        lengths = [end - start for name in ROLES for start, end in self._stalls[name] if start > self._start_s]
        yield (f"stalls: {sum(length > 0.010 for length in lengths)} over 10 ms, "
               f"{sum(length > 0.080 for length in lengths)} over 80 ms, "
               f"the longest {max(lengths, default=0) * 1000:.0f} ms")
        after_ms: Counter[str] = Counter()
        for line in (line for lines in self._sights.values() for line in lines if "before" in line):
            after_ms.update(line["whole_after_ms"])
        ranked = sorted(after_ms, key=int)
        totals = list(accumulate(after_ms[ms] for ms in ranked))
        yield "from playout to whole at one monitor: " + ", ".join(
            f"{name} {ranked[bisect_right(totals, share * totals[-1])]} ms"
            for name, share in (("least", 0), ("median", 0.5), ("p99", 0.99), ("p99.99", 0.9999)) if ranked)
        one_leg = sum(len(good.frames) for good in self.good if all(set(one.legs) != {"good"} for one in good.sights))
        one_monitor = sum(len(good.frames) for good in self.good if any(one.verdict != "good" for one in good.sights))
        yield f"good frames that a leg lacked: {one_leg}; that one monitor lacked: {one_monitor}"
        yield f"bad frames: {counted.total()} {dict(counted)}"
        yield f"counted apart, with both twins out: {apart.total()} {dict(apart)}"
