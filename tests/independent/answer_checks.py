"""The promises about answers, the as-run log and restarts."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterator

from commands import Command, after, certain_takes, commands_of
from record import PERIOD_S, RESTART_S, AsRun, Exchange, Record, parent, timecode
from show import COLD_CAMERAS, ROUTERS

ANSWER_S = 2  # a healthy show's answer takes well under this
GIVES_UP_S = 8.5  # a desk answers `unknown` after 8 s
REMEMBERED_S = 29
VOTES_AGAIN_S = 3
OVERTAKEN = "a later command"
SLOWER_S = 0.2  # what a dead router may add to an answer, and half the delay that a slow one is given
LEAD_S = 0.05  # a warm take in one hub, from press to air
BACKLOG_S = 0.08
LITTLE_LATER_S = 0.1  # which covers the way from any desk
BURST_TAKES = 12
BURST_S = 0.375
ENOUGH_COLD_CUTS = 6  # for a median


def honest_frames(record: Record) -> Iterator[str]:
    """An acknowledged take names a frame that it accepts, and that frame's timecode."""
    for take in commands_of(record):
        if take.route == "takes" and take.result == "ack":
            if take.frame not in take.accepted_frames(record):
                yield f"{take} was given frame {take.frame}"
            if take.settled.answer["timecode"] != timecode(take.frame):
                yield f"{take} has the wrong timecode"


def each_seen(record: Record) -> Iterator[str]:
    """No two switches share a frame of an output."""
    taken: dict[tuple[str, int], Command] = {}
    for take in certain_takes(commands_of(record)):
        for output in take.body["changes"]:
            if (other := taken.setdefault((output, take.frame), take)) is not take:
                yield f"{take} shares frame {take.frame} with {other}"


def senders_order(record: Record) -> Iterator[str]:
    """A sender's takes on one output land in the order of their numbers, bookings apart."""
    takes = defaultdict(list)
    for take in certain_takes(commands_of(record)):
        for output in take.body["changes"] if not take.is_booking(record) else []:
            takes[take.name[0], output].append(take)
    for queue in takes.values():
        for earlier, later in itertools.pairwise(sorted(queue, key=lambda take: take.name)):
            if earlier.frame >= later.frame:
                yield f"{earlier} landed on {earlier.frame}, after {later} on {later.frame}"


def one_answer(record: Record) -> Iterator[str]:
    """Every definite answer to a command is the same, through any desk, and a number is acknowledged once."""
    acknowledged: dict[tuple[str, int], Command] = {}
    for command in commands_of(record):
        answers = {(one.answer["result"], one.answer["frame"]) for one in command.tries
                   if one.answer.get("result") in ("ack", "refused")}
        if len(answers) > 1:
            yield f"{command} was answered {answers}"
        if command.result == "ack" and (other := acknowledged.setdefault(command.name, command)) is not command:
            yield f"{command} was acknowledged under the number of {other}"


def _owed_an_answer(record: Record, command: Command, exchange: Exchange) -> bool:
    pressed = command.body["pressed_frame"] * PERIOD_S
    end = min(exchange.answered, exchange.sent + ANSWER_S)
    desk_out = any(exchange.desk in fault.stopped + fault.unreachable and fault.start <= end
                   and exchange.sent <= fault.end + RESTART_S for fault in record.faults)
    # A desk drops a command whose token ends while it is on its way.
    shut_out = any(guest.name == exchange.operator and guest.may_have_ended(end) for guest in record.guests)
    return (exchange.due_status == 200 and not desk_out and not shut_out and exchange.answered - pressed < REMEMBERED_S
            and not record.excused({command.production}, pressed, end))


def socket_order(record: Record) -> Iterator[str]:
    """Takes that are in flight together on one WebSocket do not overtake each other."""
    for take in commands_of(record):
        for exchange in take.tries:
            if exchange.in_volley and OVERTAKEN in exchange.answer.get("reason", "") \
                    and _owed_an_answer(record, take, exchange):
                yield f"{take} at {exchange.desk} got {exchange.answer}"


def answered(record: Record) -> Iterator[str]:
    """While its desk reaches two routers, a command or a retry gets a prompt, definite answer. None waits past 8 s."""
    for command in commands_of(record):
        for exchange in command.tries:
            took_s = exchange.answered - exchange.sent - record.waited_s(exchange.sent, exchange.answered)
            wanting = exchange.answer.get("result") not in ("ack", "refused") or took_s > ANSWER_S
            if took_s > GIVES_UP_S or wanting and _owed_an_answer(record, command, exchange):
                yield f"{command} at {exchange.desk} got {exchange.status} {exchange.answer} after {took_s:.2f} s"


def few_refusals(record: Record) -> Iterator[str]:
    """A show that refused everything would keep every other promise: 99 patient takes in 100 must land."""
    takes = [take for take in commands_of(record) if take.body.get("patience_ms") == 5000
             and "locked" not in take.settled.answer.get("reason", "") and _owed_an_answer(record, take, take.settled)]
    failed = [take for take in takes if take.result != "ack"]
    if len(failed) >= max(0.01 * len(takes), 1) or not takes:
        yield f"{len(failed)} of {len(takes)} were not acknowledged: {[take.settled.answer for take in failed[:3]]}"


def slow_router(record: Record) -> Iterator[str]:
    """A slow router does not make its productions' answers slow with it."""
    takes = [take for take in commands_of(record) if take.route == "takes" and take.result == "ack"]
    for fault in record.faults:
        for production in (name for name in sorted(set(map(parent, record.initial))) if fault.slows in ROUTERS[name]):
            took_s = [(take.sent, take.settled.answered - take.sent) for take in takes if take.production == production]
            usual_s = statistics.median(wait_s for _, wait_s in took_s)
            slowed_s = statistics.median([wait_s - record.waited_s(sent, sent + wait_s) for sent, wait_s in took_s
                                          if (fault.start + fault.end) / 2 <= sent < fault.end] or [0])
            if slowed_s > usual_s + SLOWER_S:
                yield f"under '{fault.name}', {production} answered in {slowed_s:.2f} s, and usually in {usual_s:.2f} s"


def _cold_takes(commands: list[Command]) -> list[tuple[Command, str]]:
    return [(take, camera) for take in certain_takes(commands)
            if not take.exact and (camera := take.body["changes"].get("home/quiet", [""])[0]) in COLD_CAMERAS]


def _cut_s(record: Record, take: Command, since: float) -> float:
    """Until it airs, less the lead."""
    airs = take.frame * PERIOD_S + record.delay_s["home"]
    return airs - since - record.stalled_s(since, airs) - record.slack_s - LEAD_S


def beyond_usual_s(record: Record) -> list[float]:
    """For each cold cut outside a burst, by how much it took longer than a round trip, 80 ms and the lead."""
    def at_routers(take: Command) -> float:
        return min(one.sent + one.writing_s + record.desk_ways_s[one.desk] for one in take.tries)

    commands = commands_of(record)
    arrivals = [at_routers(take) for take in commands
                if take.production == "home" and take.route == "takes" and take.settled.due_status == 200]
    return [_cut_s(record, take, arrived) - 2 * record.cold_ways_s[camera] - BACKLOG_S
            for take, camera in _cold_takes(commands) for arrived in [at_routers(take)]
            if sum(arrived - BURST_S <= at <= arrived + PERIOD_S for at in arrivals) <= BURST_TAKES]


def cold_cuts(record: Record) -> Iterator[str]:
    """In one hub a cold cut usually takes a round trip, 80 ms and the lead, and at most one way and the delay."""
    for take, camera in _cold_takes(commands_of(record)):
        if _cut_s(record, take, take.written) > record.cold_ways_s[camera] + record.delay_s["home"] + LITTLE_LATER_S:
            yield f"{take} aired {take.frame * PERIOD_S + record.delay_s['home'] - take.written:.2f} s after its press"
    if len(beyond_s := beyond_usual_s(record)) >= ENOUGH_COLD_CUTS and (median_s := statistics.median(beyond_s)) > 0:
        yield f"half of {len(beyond_s)} cold cuts took {median_s:.3f} s longer than they should"


def held_takes(record: Record) -> Iterator[str]:
    """A take that outwaited its patience at a stopped desk is refused, whoever dated it."""
    for exchange in record.exchanges:
        if exchange.held and exchange.answer.get("result") != "refused":
            yield f"{exchange.body} waited for {exchange.desk}, and got {exchange.status} {exchange.answer}"


def empty_previews(record: Record) -> Iterator[str]:
    """A take of an empty preview is refused. What any other take of a preview airs is part of exact cuts."""
    for take in certain_takes(commands_of(record)):
        if "preview" in take.body and not any(itertools.chain(*take.body["changes"].values())):
            yield f"{take} was acknowledged"


def locks(record: Record) -> Iterator[str]:
    """From a lock's acknowledgement until the first try at unlocking, nobody else changes the output."""
    commands = commands_of(record)
    turns = sorted((command for command in commands if command.route == "locks"), key=lambda command: command.name)
    for lock, unlock in itertools.pairwise(turns):
        for command in commands if lock.body["locked"] and lock.result == "ack" else []:
            if (command.result == "ack" and lock.body["output"] in command.body.get("changes", {})
                    and lock.settled.answered < command.sent and command.settled.answered < unlock.sent):
                yield f"{command} was acknowledged under {lock}"


def bad_requests(record: Record) -> Iterator[str]:
    """A bad request gets its 4xx status and an error. That it changes nothing is part of exact cuts."""
    for exchange in record.exchanges:
        if exchange.status not in (0, exchange.due_status) or exchange.status >= 400 and not exchange.answer["error"]:
            yield f"{exchange.body} by {exchange.operator} got {exchange.status} {exchange.answer}"


def warnings(record: Record) -> Iterator[str]:
    """A take of a camera that has been dark for a second is obeyed with a warning."""
    for take in certain_takes(commands_of(record)):
        for fault, camera in itertools.product(record.faults, itertools.chain(*take.body["changes"].values())):
            if (fault.name == f"{camera} off" and fault.start + 1 < take.sent and take.settled.answered < fault.end
                    and not take.settled.answer["warnings"]):
                yield f"{take} had no warning that {camera} was dark"


def as_run_log(record: Record) -> Iterator[str]:
    """The log has every acknowledged cut on its frame, each salvo whole, and nothing refused or cancelled."""
    return _breaches_of_log(record, [export for export in record.as_runs if not export.alone])


def log_on_each_router(record: Record) -> Iterator[str]:
    """So has each router's alone, half a minute after the last disk was lost."""
    return _breaches_of_log(record, [export for export in record.as_runs if export.alone])


def _made(take: Command, logged: dict[str, list[str]]) -> bool:
    return take.body["changes"].keys() == logged.keys() and all(
        after(take.body["changes"][output], cameras) == tuple(cameras) for output, cameras in logged.items())


def _breaches_of_log(record: Record, exports: list[AsRun]) -> Iterator[str]:
    commands = commands_of(record)
    allowed = defaultdict(list)
    for take in commands:
        if take.route == "takes" and take.result != "refused" and take.cancel != "ack":
            allowed[take.name].append(take)
    for export in exports:
        logged: dict[tuple[str, int, int], dict[str, list[str]]] = defaultdict(dict)
        for cut in export.cuts:
            if cut["sender"] is not None and not cut.get("fallback"):
                logged[cut["sender"], cut["sequence"], cut["frame"]][cut["output"]] = cut["cameras"]
        for (sender, sequence, frame), changes in logged.items():
            if not any(_made(take, changes) and frame in take.accepted_frames(record)
                       and take.frame in (0, frame) for take in allowed[sender, sequence]):
                yield f"the log has {changes} on frame {frame} by {sender} {sequence}, against its answer"
        for take in certain_takes(commands):
            if (take.production in export.productions and export.first <= take.frame <= export.last
                    and (*take.name, take.frame) not in logged):
                yield f"{export.alone or 'the show'}'s log from frame {export.first} lacks {take} on frame {take.frame}"


def restarts(record: Record) -> Iterator[str]:
    """A restarted router votes again within 3 s, and no node exits unasked."""
    yield from record.deaths
    for fault in record.faults:
        if (back_s := fault.back_after_s) and back_s > VOTES_AGAIN_S + record.waited_s(fault.end, fault.end + back_s):
            yield f"after '{fault.name}', it took {back_s:.1f} s to vote"
