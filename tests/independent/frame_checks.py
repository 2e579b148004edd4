"""The promises about what receivers send. Each check yields the ways in which a record breaks it."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from commands import Cameras, Track, commands_of, fallback_cuts, logged_cuts
from record import PERIOD_S, RESTART_S, Fault, Frame, Record, parent
from show import BLACK_STILL, CASCADES, GUARDED, twin_of

Moment = tuple[str, int, set[Cameras], dict[str, Cameras]]
WEAK_S = 0.1  # from a quick cut's answer, until the frames that it withdrew have been sent again


def streams(record: Record) -> dict[tuple[str, str, int], list[Frame]]:
    found = defaultdict(list)
    for frame in record.frames:
        found[frame.receiver, frame.output, frame.layer].append(frame)
    return found


def _where(frame: Frame) -> str:
    return f"{frame.output} at {frame.receiver}, frame {frame.number}"


def _stopped(record: Record, receiver: str, start: float, end: float) -> bool:
    return any(receiver in fault.stopped and start <= fault.end and fault.start <= end for fault in record.faults)


def _whole(record: Record) -> list[Frame]:
    """A receiver that is killed leaves a frame half sent."""
    return [frame for frame in record.frames if not _stopped(record, frame.receiver, frame.at, frame.at + 2 * PERIOD_S)]


def _runs(record: Record) -> Iterator[tuple[Frame, Frame]]:
    """Each frame and the next, from one run of a receiver."""
    for frames in streams(record).values():
        for before, frame in itertools.pairwise(frames):
            if not _stopped(record, frame.receiver, before.at, frame.at + 2 * PERIOD_S):
                yield before, frame


def one_instant(record: Record) -> Iterator[str]:
    """Every picture is whole, and all its layers were captured at the instant of its timestamp."""
    instants: dict[tuple[str, str, int], int] = {}
    marks: dict[tuple[str, str, int], bool] = {}
    for frame in _whole(record):
        if not frame.intact:
            yield f"{_where(frame)} is damaged"
        elif marks.setdefault((frame.receiver, frame.output, frame.number), frame.repeat) != frame.repeat:
            yield f"{_where(frame)} repeats only some layers"
        elif frame.camera == BLACK_STILL and frame.output in GUARDED:
            continue  # A still has no instant.
        elif not frame.repeat and frame.captured != frame.number:
            yield f"{_where(frame)} is not marked as a repeat, but was captured as frame {frame.captured}"
        elif instants.setdefault((frame.receiver, frame.output, frame.number), frame.captured) != frame.captured:
            yield f"{_where(frame)} mixes instants"


def in_order(record: Record) -> Iterator[str]:
    """Frames never go back, the RTP stream is unbroken, and a repeat is the last picture."""
    for before, frame in _runs(record):
        if frame.number <= before.number:
            yield f"{_where(frame)} came after frame {before.number}"
        elif (frame.ssrc, frame.sequence) != (before.ssrc, frame.number * before.packets % 2**16):
            yield f"{_where(frame)} breaks the stream's SSRC or sequence numbers"
        elif frame.repeat and (frame.camera, frame.captured) != (before.camera, before.captured):
            # Frames that a held-up receiver skipped may include its last picture.
            if not before.number < frame.captured < frame.number:
                yield f"{_where(frame)} repeats frame {frame.captured}, which is not the last picture"


def twin_receivers(record: Record) -> Iterator[str]:
    """Two receivers send the same bytes for the same picture."""
    digests: dict[tuple[str, int, int], int] = {}
    for frame in _whole(record):
        if not frame.repeat and digests.setdefault((frame.output, frame.layer, frame.number),
                                                   frame.digest) != frame.digest:
            yield f"{_where(frame)} differs from the other receiver's"


def twin_legs(record: Record) -> Iterator[str]:
    """Each leg of a pair carries the same packets as the other, repeats included, or none."""
    digests: dict[tuple[str, int, int], int] = {}
    for frame in _whole(record):
        if twin_of(frame.receiver) and digests.setdefault((frame.output, frame.layer, frame.number),
                                                          frame.digest) != frame.digest:
            yield f"{_where(frame)} differs from its twin's"


def is_late(record: Record, at: float, late_s: float) -> bool:
    return abs(late_s) > PERIOD_S / 2 and abs(late_s) > PERIOD_S / 2 + record.stalled_s(at - late_s, at)


def never_late(record: Record) -> Iterator[str]:
    """Each frame is played out within half a period of the time that the desk states."""
    for frame in record.frames:
        late_s = frame.at - frame.number * PERIOD_S - record.playout_s[frame.output][frame.receiver]
        if is_late(record, frame.at, late_s):
            yield f"{_where(frame)} was played out {late_s * 1000:+.1f} ms from its time"


def follow(record: Record) -> Iterator[Moment]:
    """For each frame of each output, the sources that the answers allow, and those that each receiver showed.

    A cascade counts as shown if the picture is of the camera that its output had on that frame."""
    layers: dict[tuple[str, int], dict[str, dict[int, str]]] = defaultdict(lambda: defaultdict(dict))
    for frame in record.frames:
        if frame.intact and not frame.repeat:
            layers[frame.output, frame.number][frame.receiver][frame.layer] = frame.camera
    commands = commands_of(record)
    fallbacks = fallback_cuts(record)
    logged = logged_cuts(record)
    upstream: dict[tuple[str, int], set[Cameras]] = {}
    for output, initial in record.initial.items():
        track = Track(record, commands, output, "changes", initial)
        track.cuts |= {number: cut["cameras"] for (fallen, number), cut in fallbacks.items() if fallen == output}
        for number in range(record.first - 50, record.last):
            allowed = track.advance(number)
            shown, fitting = {}, set()
            for receiver, by_layer in layers[output, number].items():
                if len(seen := tuple(camera for _, camera in sorted(by_layer.items()))) == len(initial):
                    fits = {one for one in allowed if seen in upstream.get((one[0], number), {one})}
                    said = tuple(logged.get((output, number), {}).get("cameras", ()))
                    shown[receiver] = said if said in fits else min(fits, default=seen)
                    fitting |= fits
            yield output, number, allowed, shown
            track.allowed = fitting or allowed
            if output in CASCADES:
                upstream[output, number] = track.allowed


def exact_cuts(record: Record) -> Iterator[str]:
    """Each picture shows what the acknowledged switches put there, and nothing that was refused or cancelled."""
    for output, number, allowed, shown in follow(record):
        for receiver, cameras in shown.items():
            if cameras not in allowed:
                yield f"{output} at {receiver}, frame {number} shows {cameras}, where the answers allow {allowed}"


def log_matches_air(record: Record) -> Iterator[str]:
    """The as-run log has every layer of a cut as it was shown, whether or not the take named it."""
    logged = logged_cuts(record)
    for output, number, _, shown in follow(record):
        for cameras in shown.values() if (output, number) in logged else []:
            if list(cameras) != logged[output, number]["cameras"]:
                yield f"the log has {logged[output, number]}, but {cameras} was shown"


def restart_notices(record: Record) -> Iterator[str]:
    """When a production starts again, and only then, the log says what each of its outputs came back on."""
    notices = {(cut["output"], cut["frame"]): cut for export in record.as_runs for cut in export.cuts
               if cut.get("notice") == "restart"}
    for output, number, allowed, _ in follow(record):
        if notice := notices.get((output, number)):
            if tuple(notice["cameras"]) not in allowed or notice["unsure_from"] > number:
                yield f"the log has {notice}, where the answers allow {allowed}"
            if not record.excused({parent(output)}, number * PERIOD_S, number * PERIOD_S + 1):
                yield f"the log has {notice}, but two of its routers were running"
    for fault, output in itertools.product(record.faults, record.initial):
        back_by = fault.end + fault.recover_s + record.waited_s(fault.end, fault.end + fault.recover_s)
        if fault.stopped and parent(output) in fault.excuses and not any(
                noticed == output and fault.start - 1 < number * PERIOD_S < back_by for noticed, number in notices):
            yield f"the log has no notice for {output} after '{fault.name}'"


@dataclass
class Gap:
    """A frame that had no new picture, or no sound."""

    receiver: str
    output: str
    number: int
    repeated: bool  # or else nothing was sent
    excuse: str  # "fault", "stall" or none


def _weak_moments(record: Record) -> list[tuple[str, Fault]]:
    """Short stops that leases do not hide from an output, since a take of it was under way as they began."""
    return [(output, fault) for fault in record.faults if fault.weak_after_take
            for take in record.exchanges if take.route == "takes" and take.sent < fault.end
            and fault.start < take.answered + WEAK_S
            for output in take.body["changes"] if parent(output) in fault.weak_after_take]


def gaps(record: Record) -> Iterator[Gap]:
    sent = {(frame.receiver, frame.output, frame.number) for frame in record.frames}
    return gaps_in(record, follow(record), sent, PERIOD_S)


def gaps_in(record: Record, moments: Iterator[Moment], sent: set[tuple[str, str, int]],
            sending_s: float) -> Iterator[Gap]:
    spent: dict[tuple[str, str, float], int] = defaultdict(int)
    weak_moments = _weak_moments(record)
    lacking_upstream = set()
    for output, number, allowed, shown in moments:
        if output in CASCADES and shown.keys().isdisjoint(CASCADES[output]):
            lacking_upstream.add((output, number))
        for receiver, playout_s in record.playout_s[output].items():
            if receiver in shown or number < record.first:
                continue
            gap = Gap(receiver, output, number, (receiver, output, number) in sent, "")
            start, end = number * PERIOD_S, number * PERIOD_S + playout_s + sending_s
            cameras = set(itertools.chain(*allowed))
            names = {receiver, parent(output), *cameras, *map(parent, cameras)}
            # Whatever else fails, a running receiver owes a marked repeat, unless its twin sends it or is not heard.
            restarting = _stopped(record, receiver, start - RESTART_S, end)
            weak = [fault for taken, fault in weak_moments
                    if taken == output and fault.start <= end and start + playout_s <= fault.end + WEAK_S]
            may_be_silent = restarting or twin_of(receiver) and (
                (twin_of(receiver), output, number) in sent or record.notes_were_late(start + playout_s)
                or any(receiver in fault.deafened for fault in weak))
            inherited = any((camera, number) in lacking_upstream for camera in cameras)
            if (weak or inherited or record.excused(names, start, end)) and (gap.repeated or may_be_silent):
                gap.excuse = "fault"
            # A short stop is within every slack but that of the RTP sender, which then drops what it was sending.
            elif not gap.repeated and record.stopped_in_playout(start + playout_s):
                gap.excuse = "stall"
            for since, to in record.stalls if not gap.excuse else []:
                # A stall holds up frames twice: as they leave the routers, and as they leave the receiver.
                if since <= end and start <= to and spent[receiver, output, since] < 2 * math.ceil(
                        (to - since) / PERIOD_S):
                    spent[receiver, output, since] += 1
                    gap.excuse = "stall"
                    break
            yield gap


def no_missing_frame(record: Record) -> Iterator[str]:
    """No single point and no drag: a frame is lost only where the docs allow it, and pictures come back in time."""
    return unexcused(record, gaps(record), "repeated")


def unexcused(record: Record, found: Iterator[Gap], stopgap: str) -> Iterator[str]:
    for gap in found:
        if not gap.excuse:
            at = gap.number * PERIOD_S
            fault = max((fault for fault in record.faults if fault.start < at + 0.5), key=lambda fault: fault.start,
                        default=None)
            fate = stopgap if gap.repeated else "not sent"
            cause = fault and f"{at - fault.start:.2f} s after '{fault.name}' for {fault.end - fault.start:.2f} s"
            yield f"{gap.output} at {gap.receiver}, frame {gap.number} was {fate}, {cause or 'before any fault'}"
