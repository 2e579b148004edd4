#!/usr/bin/env python3
"""Checks the promises of docs/promises.md from outside, as a user would. It shares no code with the product."""

import argparse
import gc
import itertools
import math
import os
import shutil
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from enum import IntEnum
from functools import partial
from pathlib import Path
from typing import Any

import answer_checks
import fallback_checks
import frame_checks
import secret_checks
import sound_checks
from commands import commands_of, fallback_cuts
from plants import Check, NoCalm, plants
from play import play
from record import FPS, Record

CHECKS: list[Check] = [
    frame_checks.one_instant, frame_checks.in_order, frame_checks.never_late, frame_checks.exact_cuts,
    frame_checks.no_missing_frame, frame_checks.twin_receivers, answer_checks.honest_frames, answer_checks.each_seen,
    answer_checks.senders_order, answer_checks.one_answer, answer_checks.answered, answer_checks.few_refusals,
    answer_checks.locks, answer_checks.bad_requests, answer_checks.warnings, answer_checks.as_run_log,
    answer_checks.restarts, answer_checks.socket_order, frame_checks.twin_legs, frame_checks.log_matches_air,
    answer_checks.log_on_each_router, answer_checks.slow_router, fallback_checks.needed_fallbacks,
    fallback_checks.prompt_fallbacks, answer_checks.cold_cuts, answer_checks.held_takes, frame_checks.restart_notices,
    sound_checks.exact_sound, sound_checks.fades, sound_checks.twin_sound, sound_checks.sound_in_time,
    sound_checks.log_matches_sound, sound_checks.no_missing_sound, answer_checks.empty_previews,
    secret_checks.live_tokens, secret_checks.dead_tokens, secret_checks.replaced_secrets]
SHOWN_BREACHES = 5
MOST_JUDGES = 4  # for each seed
MOST_STALLED_SHARE = 0.01


class Verdict(IntEnum):
    """The exit status."""

    PASSED = 0
    FAILED = 1
    INCONCLUSIVE = 77


def figures(record: Record) -> list[str]:
    commands = commands_of(record)
    results = Counter(command.result for command in commands)
    acknowledged = [command for command in commands if command.result == "ack"]
    silences = Counter(gap.excuse for gap in sound_checks.silences(record))
    gaps = list(frame_checks.gaps(record))
    excuses = Counter(gap.excuse for gap in gaps)
    dark_s = max((gap.number / FPS - fault.end for fault in record.faults if fault.name.startswith("power cut")
                  for gap in gaps if 0 < gap.number / FPS - fault.end < fault.recover_s), default=0)
    return [
        f"{len(record.faults)} faults, {len(record.frames)} frames, {len(record.exchanges)} tries of commands: "
        + ", ".join(f"{results[result]} {result}" for result in ("ack", "refused", "unknown"))
        + f"; {len(fallback_cuts(record))} fallbacks",
        f"frames without a picture: {excuses['fault']} that a fault allows, {excuses['stall']} in stalls",
        f"{len(record.sounds)} frames of sound, and missing: {silences['fault']} that a fault allows, "
        f"{silences['stall']} in stalls",
        "acknowledged: " + ", ".join(f"{sum(word in command.body for command in acknowledged)} by {word}"
                                     for word in ("sound", "salvo", "preview", "timecode"))
        + f"; {len(record.guests)} guests' tokens",
        f"cold cuts outside a burst, of which a median needs {answer_checks.ENOUGH_COLD_CUTS}, in ms from their limit: "
        + " ".join(f"{beyond_s * 1000:+.0f}" for beyond_s in sorted(answer_checks.beyond_usual_s(record))),
        f"{len(record.stalls)} stalls of {sum(end - start for start, end in record.stalls):.2f} s in all; "
        f"a core had stopped for {sum(end - start for start, end in record.core_stalls):.2f} s, "
        "and for the rest the harness was late; the disk was slow for a further "
        f"{record.waited_s(0, math.inf) - record.stalled_s(0, math.inf):.2f} s; {len(record.short_stops)} short stops",
        f"at worst, a router voted {max(fault.back_after_s or 0 for fault in record.faults):.1f} s after its restart, "
        f"and pictures were captured again {dark_s:.1f} s after a power cut"]


_jobs: list[Callable[[], Any]] = []


def _do(index: int) -> Any:
    return _jobs[index]()


def side_by_side(jobs: list[Callable[[], Any]]) -> list[Any]:
    """The workers inherit the jobs, whose records would take longer to send than to judge."""
    _jobs[:] = jobs
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), MOST_JUDGES)) as pool:
        return list(pool.map(_do, range(len(jobs))))


def catches(check: Check, planted: Record, known: list[str]) -> bool:
    old = set(known)
    return any(breach not in old for breach in check(planted))


def judge(record: Record) -> tuple[Verdict, list[str]]:
    lines = figures(record)
    breaches = dict(zip(CHECKS, side_by_side([partial(list, check(record)) for check in CHECKS])))
    for check, found in breaches.items():
        if found:
            lines.append(f"BROKEN {check.__name__}, {len(found)} times: {check.__doc__}")
            lines += [f"    {breach}" for breach in itertools.islice(found, SHOWN_BREACHES)]
    try:
        planted = list(plants(record))
    except NoCalm:
        lines.append("the machine was too busy: there was no calm moment in which to plant faults")
        return Verdict.FAILED if any(breaches.values()) else Verdict.INCONCLUSIVE, lines
    caught = dict(zip((name for name, _, _ in planted),
                      side_by_side([partial(catches, check, faulty, breaches[check]) for _, check, faulty in planted])))
    lines += [f"BLIND to {name}" for name in caught if not caught[name]]
    lines.append(f"{sum(not found for found in breaches.values())} of {len(CHECKS)} checks hold, "
                 f"and {sum(caught.values())} of {len(caught)} planted faults are caught")
    stalled_share = sum(gap.excuse == "stall" for gap in frame_checks.gaps(record)) / len(record.frames)
    if spoilt := stalled_share > MOST_STALLED_SHARE:
        lines.append(f"the machine was too busy: stalls cost {stalled_share:.0%} of the frames")
    if any(breaches.values()) or not all(caught.values()):
        return Verdict.FAILED, lines
    return Verdict.INCONCLUSIVE if spoilt else Verdict.PASSED, lines


def run(options: argparse.Namespace, seed: int) -> tuple[Verdict, list[str]]:
    folder = options.out.resolve() / f"seed-{seed}"
    if not options.again:
        if folder.exists():
            shutil.rmtree(folder)
        folder.mkdir(parents=True)
        try:
            play(options.program.resolve(), folder, seed, options.short).save(folder / "record.json")
        except TimeoutError as error:
            return Verdict.FAILED, [f"BROKEN: {error}"]
    gc.disable()  # A record is millions of objects, and no cycle.
    return judge(Record.load(folder / "record.json"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[4, 6], help="they run side by side, on 6 cores each")
    parser.add_argument("--program", type=Path, default=Path("build/framelock"))
    parser.add_argument("--out", type=Path, default=Path("build/independent"), help="for the records and logs")
    parser.add_argument("--short", action="store_true", help="a few faults, in a minute, on 4 cores")
    parser.add_argument("--again", action="store_true", help="judge the records that are there, and run nothing")
    options = parser.parse_args()
    with ProcessPoolExecutor(len(options.seeds)) as pool:
        verdicts = list(pool.map(partial(run, options), options.seeds))
    for seed, (verdict, lines) in zip(options.seeds, verdicts):
        print(f"seed {seed}: {verdict.name}", *lines, sep="\n  ")
    return min((verdict for verdict, _ in verdicts if verdict != Verdict.PASSED), default=Verdict.PASSED)


if __name__ == "__main__":
    sys.exit(main())
