"""Faults planted in a real record, to show that each check can fail."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any, TypeVar

import answer_checks
import fallback_checks
import frame_checks
import secret_checks
import sound_checks
from commands import Command, certain_takes, commands_of, logged_cuts
from record import FPS, PERIOD_S, SILENCE, AsRun, Exchange, Fault, Frame, Guest, Json, Record, Sound
from show import CAMERAS, CASCADES, COLD_CAMERAS, DOWNSTREAM, FALLBACKS, INITIAL, TWIN_GATEWAYS, TWIN_RECEIVERS
from stalls import STALL_S

Check = Callable[[Record], Iterator[str]]
Place = TypeVar("Place")


class NoCalm(Exception):
    """Stalls and faults leave no moment at which a planted fault would have no excuse."""


def plants(record: Record) -> Iterator[tuple[str, Check, Record]]:
    """Each fault's name, the check that must catch it, and a copy of the record that has it."""
    yield from _in_frames(record)
    yield from _in_answers(record)
    yield from _in_twins_and_slack(record)
    yield from _in_layers(record)
    yield from _in_fallbacks(record)
    yield from _in_notices(record)
    yield from _in_sound(record) if record.with_sound else []
    yield from _in_words(record)
    yield from _in_secrets(record)
    yield from _in_cascades(record) if DOWNSTREAM in record.initial else []


def _in_frames(record: Record) -> Iterator[tuple[str, Check, Record]]:
    stream = frame_checks.streams(record)["paris/receiver", "world/split", 1]
    before, frame = _first(pair for pair in itertools.pairwise(stream) if _calm(record, pair[1])
                           and not pair[0].repeat and not pair[1].repeat and pair[0].camera == pair[1].camera)

    def changed(**fields: Any) -> Record:
        return replace(record, frames=[replace(one, **fields) if one is frame else one for one in record.frames])

    repeat = changed(repeat=True, captured=before.captured)
    swapped = [frame if one is before else before if one is frame else one for one in record.frames]
    elsewhere = Fault("another venue cut off", frame.at - 1, frame.at, ["a venue that is not on air"])
    yield "a damaged picture", frame_checks.one_instant, changed(intact=False)
    yield "an unmarked repeat", frame_checks.one_instant, changed(captured=before.captured)
    yield "one layer repeated", frame_checks.one_instant, repeat
    yield "two frames swapped", frame_checks.in_order, replace(record, frames=swapped)
    yield "a jump in sequence numbers", frame_checks.in_order, changed(sequence=frame.sequence ^ 1)
    yield "a repeat of an old picture", frame_checks.in_order, changed(repeat=True, captured=frame.number - 9)
    yield "receivers that differ", frame_checks.twin_receivers, changed(digest=frame.digest ^ 1)
    yield "a late frame", frame_checks.never_late, changed(at=frame.at + PERIOD_S)
    yield "an early frame", frame_checks.never_late, changed(at=frame.at - PERIOD_S)
    yield "a repeat with no cause", frame_checks.no_missing_frame, repeat
    yield "drag", frame_checks.no_missing_frame, replace(repeat, faults=[*record.faults, elsewhere])
    yield "a skipped frame", frame_checks.no_missing_frame, replace(
        record, frames=[one for one in record.frames if one.number != frame.number])
    yield "a repeat in a short stop", frame_checks.no_missing_frame, replace(
        repeat, short_stops=[(frame.at, frame.at + STALL_S)])
    yield "a frame skipped after a short stop", frame_checks.no_missing_frame, replace(
        record, frames=[one for one in record.frames if one.number != frame.number or one.output != frame.output],
        short_stops=[(frame.at - PERIOD_S, frame.at - PERIOD_S + STALL_S / 2)])


def _in_answers(record: Record) -> Iterator[tuple[str, Check, Record]]:
    commands = commands_of(record)
    shown = {frame.number: frame for frame in frame_checks.streams(record)["paris/receiver", "world/main", 0]
             if not frame.repeat}
    take = _first(take for take in certain_takes(commands) if "world/main" in take.body["changes"]
                  and not take.is_booking(record) and {take.frame - 1, take.frame} <= shown.keys()
                  and _calm(record, shown[take.frame]) and shown[take.frame - 1].camera != shown[take.frame].camera)
    ack = take.settled

    def answered(*takes: Command, **fields: Any) -> Record:
        tries = {id(one) for take in takes for one in take.tries}
        return replace(record, exchanges=[replace(one, answer=one.answer | fields) if id(one) in tries else one
                                          for one in record.exchanges])

    def added(*exchanges: Exchange) -> Record:
        return replace(record, exchanges=[*record.exchanges, *exchanges])

    def lock(locked: bool, at: float) -> Exchange:
        body = {"output": "world/main", "locked": locked, "sender": "planted", "sequence": int(not locked)}
        return replace(ack, operator="a", route="locks", body=body, sent=at, answered=at)

    other = next(camera for camera in CAMERAS if camera != shown[take.frame].camera)
    rival = replace(ack, body=ack.body | {"sender": "planted"})
    junior = replace(ack, body=ack.body | {"sequence": 0}, answer=ack.answer | {"frame": take.frame + 1})
    dark = Fault(f"{shown[take.frame].camera} off", take.sent - 2, ack.answered + 1)
    export = _first(export for export in record.as_runs
                    if any(export.first <= one.frame <= export.last for one in certain_takes(commands)))
    yield "a cut one frame early", frame_checks.exact_cuts, answered(take, frame=take.frame + 1)
    yield "a cut one frame late", frame_checks.exact_cuts, answered(take, frame=take.frame - 1)
    yield "a refused take on air", frame_checks.exact_cuts, answered(take, result="refused", frame=None)
    yield "a lost switch", frame_checks.exact_cuts, added(replace(
        rival, body=rival.body | {"changes": {"world/main": [other]}}, answered=ack.answered + 60))
    yield "a take past its patience", answer_checks.honest_frames, answered(take, frame=take.frame + 500)
    yield "a wrong timecode", answer_checks.honest_frames, answered(take, timecode="00:00:00:99")
    yield "two switches on one frame", answer_checks.each_seen, added(rival)
    yield "an overtaken take on air", answer_checks.senders_order, added(junior)
    yield "a volley out of order", answer_checks.socket_order, added(replace(
        rival, in_volley=True, answer={"result": "refused", "reason": answer_checks.OVERTAKEN}))
    yield "a retry with another frame", answer_checks.one_answer, added(replace(junior, body=ack.body))
    yield "a needless unknown", answer_checks.answered, answered(take, result="unknown")
    yield "a wait without end", answer_checks.answered, replace(
        record, waits=[], faults=[Fault("no routers", take.sent - 1, take.sent + 10, ["world"])],
        exchanges=[replace(ack, answered=ack.sent + 10, status=0, answer={})])
    yield "every take refused", answer_checks.few_refusals, answered(*commands, result="refused")
    yield "a broken lock", answer_checks.locks, added(lock(True, take.sent - 1), lock(False, ack.answered + 1))
    yield "a take with no token", answer_checks.bad_requests, added(replace(ack, due_status=401))
    yield "no warning", answer_checks.warnings, replace(answered(take, warnings=[]), faults=[dark])
    yield "a gap in the log", answer_checks.as_run_log, replace(record, as_runs=[replace(export, cuts=[])])
    yield "a router that lacks the log", answer_checks.log_on_each_router, replace(
        record, as_runs=[replace(export, cuts=[], alone="oslo/r1")])
    yield "answers as slow as one router", answer_checks.slow_router, replace(
        record, faults=[Fault("slow", take.sent - 1, take.sent + 0.5, slows="oslo/r1")], waits=[],
        exchanges=[replace(one, answered=one.answered + 1) if abs(one.sent - take.sent) < 1 else one
                   for one in record.exchanges])
    yield "refused takes in the log", answer_checks.as_run_log, answered(*commands, result="refused")
    yield "a take aired from a stopped desk", answer_checks.held_takes, added(replace(ack, held=True))

    def cold_cuts(count: int, took_s: float, desk: str = "london/desk", previews: int = 0) -> Record:
        body = ack.body | {"changes": {"home/quiet": COLD_CAMERAS[:1]}}
        sent = take.frame * PERIOD_S + record.delay_s["home"] - record.slack_s - took_s
        return replace(record, stalls=[], exchanges=[
            replace(ack, desk=desk, route="takes" if number < count else "previews", body=body | {"sequence": number},
                    sent=sent, writing_s=0) for number in range(count + previews)])

    enough = answer_checks.ENOUGH_COLD_CUTS
    just_over_s = 2 * record.cold_ways_s[COLD_CAMERAS[0]] + 0.135
    yield "a late cold cut", answer_checks.cold_cuts, cold_cuts(1, 0.5, "oslo/desk")
    yield "cold cuts with no backlog", answer_checks.cold_cuts, cold_cuts(enough, 0.31)
    yield "slow cold cuts from a far desk", answer_checks.cold_cuts, cold_cuts(
        enough, just_over_s + record.desk_ways_s["oslo/desk"], "oslo/desk")
    yield "previews taken for a burst", answer_checks.cold_cuts, cold_cuts(enough, just_over_s, previews=20)
    yield "a slow restart", answer_checks.restarts, replace(record, faults=[replace(dark, back_after_s=60)])


def _in_twins_and_slack(record: Record) -> Iterator[tuple[str, Check, Record]]:
    frame = _calm_picture(record, TWIN_RECEIVERS[0], "home/quiet")

    def repeated_in(fault: Fault) -> Record:
        return replace(record, faults=[*record.faults, fault],
                       frames=[replace(one, repeat=True, digest=0) if one is frame else one for one in record.frames])

    twins_lost = repeated_in(Fault(f"{TWIN_GATEWAYS[0]} killed", frame.at - 1, frame.at, TWIN_RECEIVERS[1:]))
    hiccup = repeated_in(Fault("a hiccup", frame.at - 0.06, frame.at, weak_after_take=["home"]))
    yield "a repeat on one leg and a picture on the other", frame_checks.twin_legs, replace(
        record, frames=[*record.frames, replace(frame, receiver=TWIN_RECEIVERS[1], repeat=True, digest=0)])
    yield "a frame lost with one twin", frame_checks.no_missing_frame, twins_lost
    yield "a stop that leases did not hide", frame_checks.no_missing_frame, hiccup


def _in_layers(record: Record) -> Iterator[tuple[str, Check, Record]]:
    shown = {frame.number: frame for frame in frame_checks.streams(record)["paris/receiver", "world/split", 1]
             if not frame.repeat}
    logged = logged_cuts(record)
    kept = _first(shown[take.frame] for take in certain_takes(commands_of(record))
                  if take.body["changes"].get("world/split", [0, 0])[1] is None and take.frame in shown
                  and ("world/split", take.frame) in logged and _calm(record, shown[take.frame]))
    other = next(camera for camera in CAMERAS if camera != kept.camera)
    moved = replace(record, frames=[replace(one, camera=other) if one is kept else one for one in record.frames])
    yield "a take that moved a layer that it left", frame_checks.exact_cuts, moved
    yield "a log that has the wrong other layer", frame_checks.log_matches_air, moved


def _in_fallbacks(record: Record) -> Iterator[tuple[str, Check, Record]]:
    output, (first, second) = "world/guarded", INITIAL["world/guarded"]
    frame = _calm_picture(record, "paris/receiver", output)

    def dark_for(frames: int, *cameras: str) -> Record:
        """The first layer's camera dies, and then there is a fallback to these, if there are any."""
        cut = {"output": output, "frame": frame.number, "cameras": list(cameras), "fallback": True, "sender": None,
               "sequence": 0}
        dark = range(frame.number - frames, frame.number)
        return replace(record, first=min(record.first, dark.start), stalls=[],
                       faults=[Fault(f"{first} off", dark.start * PERIOD_S, frame.at, [first])],
                       as_runs=[AsRun(record.first, record.last, [cut] if cameras else [], [])],
                       frames=[one for one in record.frames if one.number not in dark])

    yield "a hasty fallback", fallback_checks.needed_fallbacks, dark_for(5, FALLBACKS[0], second)
    yield "a fallback of a live layer", fallback_checks.needed_fallbacks, dark_for(FPS, first, FALLBACKS[0])
    yield "a live fallback passed over", fallback_checks.needed_fallbacks, dark_for(FPS, FALLBACKS[1], second)
    yield "no fallback", fallback_checks.prompt_fallbacks, dark_for(3 * FPS)


def _in_notices(record: Record) -> Iterator[tuple[str, Check, Record]]:
    def with_notices(change: Callable[[Json], Json]) -> Record:
        return replace(record, as_runs=[
            replace(export, cuts=[change(cut) if cut.get("notice") else cut for cut in export.cuts])
            for export in record.as_runs])

    yield "a restart with no notice", frame_checks.restart_notices, with_notices(lambda cut: cut | {"notice": None})
    yield "a notice of the wrong camera", frame_checks.restart_notices, with_notices(
        lambda cut: cut | {"cameras": ["nobody's"]})
    yield "a notice with no restart", frame_checks.restart_notices, replace(record, faults=[])


def _in_sound(record: Record) -> Iterator[tuple[str, Check, Record]]:
    mix = [sound for sound in record.sounds if (sound.receiver, sound.output, sound.level)
           == ("london/receiver", "home/main", 1)]
    broken_away = {take.frame for take in certain_takes(commands_of(record))
                   if "home/main" in take.body.get("sound", {})}
    logged = logged_cuts(record)
    before, cut = _first(pair for pair in itertools.pairwise(mix) if pair[1].number in broken_away
                         and (pair[1].output, pair[1].number) in logged and _calm(record, pair[1])
                         and len({pair[0].source, pair[1].source, SILENCE}) == 3)
    steady = _first(sound for sound in mix if not sound.faded and sound.source != SILENCE and _calm(record, sound))

    def changed(sound: Sound, **fields: Any) -> Record:
        return replace(record, sounds=[replace(one, **fields) if one is sound else one for one in record.sounds])

    yield "a sound cut one frame late", sound_checks.exact_sound, changed(cut, source=before.source)
    yield "a sound cut one frame early", sound_checks.exact_sound, changed(before, source=cut.source)
    yield "sound of another instant", sound_checks.exact_sound, changed(steady, captured=steady.number - 1)
    yield "damaged samples", sound_checks.exact_sound, changed(steady, source="")
    yield "a click", sound_checks.fades, changed(cut, faded=False)
    yield "a fade with no cut", sound_checks.fades, changed(steady, faded=True)
    yield "legs whose sound differs", sound_checks.twin_sound, replace(
        record, sounds=[replace(steady, receiver=twin, digest=digest) for digest, twin in enumerate(TWIN_RECEIVERS)])
    yield "late sound", sound_checks.sound_in_time, changed(steady, at=steady.at + PERIOD_S)
    yield "one late packet of sound", sound_checks.sound_in_time, changed(steady, lag_s=steady.lag_s + 1.2 * PERIOD_S)
    yield "a log that has the wrong sound", sound_checks.log_matches_sound, changed(cut, source=before.source)
    yield "silence with no cause", sound_checks.no_missing_sound, changed(steady, source=SILENCE)


def _in_words(record: Record) -> Iterator[tuple[str, Check, Record]]:
    """Takes that name a salvo, a preview or a timecode, in place of cameras or a frame."""
    shown = {frame.number: frame for frame in frame_checks.streams(record)["paris/receiver", "world/split", 1]
             if not frame.repeat}
    takes = [take for take in certain_takes(commands_of(record)) if take.frame in shown
             and take.body["changes"].get("world/split", [None, None])[1] and _calm(record, shown[take.frame])]

    def meaning(take: Command, **fields: Any) -> Record:
        return replace(record, exchanges=[replace(one, body=one.body | fields) for one in take.tries]
                       + [one for one in record.exchanges if one.body != take.body])

    def other_camera(take: Command) -> Record:
        return meaning(take, changes=take.body["changes"] | {"world/split": [None, COLD_CAMERAS[0]]})

    salvo = _first(take for take in takes if "salvo" in take.body)
    booking = _first(take for take in certain_takes(commands_of(record)) if "timecode" in take.body)
    yield "a salvo that is not the file's", frame_checks.exact_cuts, other_camera(salvo)
    yield "a timecode one frame out", answer_checks.honest_frames, meaning(booking, frame=booking.frame + 1)
    if any("preview" in one.body for one in record.exchanges):
        preview = _first(take for take in takes if "preview" in take.body)
        yield "a take of another preview", frame_checks.exact_cuts, other_camera(preview)
        yield "a take of no preview", answer_checks.empty_previews, meaning(preview, changes={"world/split": [None]})


def _in_secrets(record: Record) -> Iterator[tuple[str, Check, Record]]:
    ack = _first(take.settled for take in certain_takes(commands_of(record)))

    def guest(ended_s_ago: float, expires: bool, **fields: Any) -> Record:
        return replace(record, faults=[], waits=[], exchanges=[replace(ack, **fields)],
                       guests=[Guest(ack.operator, ack.desk, ack.sent - 3, ack.sent - ended_s_ago,
                                     ack.sent - ended_s_ago, expires)])

    yield "a withdrawn token obeyed", secret_checks.dead_tokens, guest(2.1, False)
    yield "an expired token obeyed", secret_checks.dead_tokens, guest(1.1, True)
    yield "a new token that did not spread", secret_checks.live_tokens, guest(-60, False, status=401)
    soon = ack.sent + 0.1
    yield "a token refused before its withdrawal", secret_checks.live_tokens, guest(
        -0.5, False, status=401, answered=soon)
    yield "no answer before a withdrawal", answer_checks.answered, guest(
        -0.5, False, status=0, answer={}, answered=soon)
    first, second, _ = record.replacing_secret
    yield "nodes a step behind", secret_checks.replaced_secrets, replace(record, replacing_secret=[first, first])
    yield "an old secret kept", secret_checks.replaced_secrets, replace(
        record, replacing_secret=[first, second, second])


def _in_cascades(record: Record) -> Iterator[tuple[str, Check, Record]]:
    cascaded = {number for output, number, allowed, _ in frame_checks.follow(record)
                if output == DOWNSTREAM and all(sources[0] in CASCADES for sources in allowed)}
    cuts = logged_cuts(record)
    before, frame = _first(pair for pair in itertools.pairwise(
        frame_checks.streams(record)[TWIN_RECEIVERS[0], DOWNSTREAM, 0])
        if pair[1].number in cascaded and (DOWNSTREAM, pair[1].number) not in cuts and _calm(record, pair[1])
        and not pair[0].repeat and not pair[1].repeat and pair[0].camera != pair[1].camera)

    def changed(**fields: Any) -> Record:
        return replace(record, frames=[replace(one, **fields) if one is frame else one for one in record.frames])

    yield "a cut upstream that is late downstream", frame_checks.exact_cuts, changed(camera=before.camera)
    yield "a cascade of another instant", frame_checks.one_instant, changed(captured=before.captured)
    yield "a frame lost between productions", frame_checks.no_missing_frame, changed(repeat=True)
    yield "a cascade with the wrong sound", sound_checks.exact_sound, replace(record, sounds=[
        replace(sound, source=f"{COLD_CAMERAS[0]}/sound") if (sound.output, sound.number) == (DOWNSTREAM, frame.number)
        else sound for sound in record.sounds])


def _calm_picture(record: Record, receiver: str, output: str) -> Frame:
    return _first(frame for frame in frame_checks.streams(record)[receiver, output, 0]
                  if not frame.repeat and _calm(record, frame))


def _first(places: Iterator[Place]) -> Place:
    for place in places:
        return place
    raise NoCalm


def _calm(record: Record, frame: Frame | Sound) -> bool:
    """Nothing excuses anything near this frame."""
    return (record.first < frame.number < record.last and not record.stalled_s(frame.at - 0.6, frame.at + 0.1)
            and not any(frame.at - 0.1 < to and since < frame.at + 0.1 for since, to in record.short_stops)
            and not any(fault.start - 2 < frame.at < fault.end + fault.recover_s + 1 for fault in record.faults
                        if fault.excuses or fault.unreachable))
