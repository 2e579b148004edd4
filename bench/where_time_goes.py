#!/usr/bin/env python3
"""Plays one drill live, and prints where its threads' time went, and how long its frames and takes took.

A thread's time is in its own code, in the kernel (nearly all of which is sending and receiving), ready but waiting
for a core, or asleep until its next packet or timer. "Busy" is the share of a core that one thread used.
"""

import collections
import csv
import os
import pathlib
import time
from typing import NamedTuple

import drill_figures

TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class Reading(NamedTuple):
    at: float
    own: float
    kernel: float
    waiting: float


readings: dict[tuple[str, str, int], list[Reading]] = collections.defaultdict(list)


def watch(drill: int) -> None:
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if int((process / "stat").read_text().rpartition(")")[2].split()[1]) != drill:
                continue
            words = (process / "cmdline").read_text().split("\0")
            role = next((word for word in words if word in ("venue", "router", "receiver", "desk")), "other")
            for task in (process / "task").iterdir():
                head, _, rest = (task / "stat").read_text().rpartition(")")
                name, fields = head.partition("(")[2].split()[0], rest.split()
                waiting = int((task / "schedstat").read_text().split()[1]) / 1e9
                readings[role, name if name in ("worker", "control") else "rest", int(task.name)].append(
                    Reading(time.monotonic(), int(fields[11]) * TICK_S, int(fields[12]) * TICK_S, waiting))
        except OSError:
            pass  # It has just ended.


def spread(values: list[float], shares: tuple[float, ...]) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[round(share * (len(ordered) - 1))]:.0f}" for share in shares) if values else "-"


def explain(out: pathlib.Path, report: drill_figures.Report) -> None:
    # The nodes stop within a second of the judged time's end.
    end = max(each[-1].at for each in readings.values()) - 2
    begin = end - report["duration_s"] + 3
    groups: dict[str, list[list[float]]] = collections.defaultdict(list)
    for (role, name, _), each in readings.items():
        judged = [reading for reading in each if begin <= reading.at <= end]
        if len(judged) > 1:
            group = f"{role} workers" if name == "worker" else name
            seconds = judged[-1].at - judged[0].at
            groups[group].append([(last - first) / seconds for first, last in zip(judged[0], judged[-1])])
    print("threads, count: cores in own code, kernel, waiting for a core, asleep; % busy at half/90%/last")
    for group, threads in sorted(groups.items()):
        alive, own, kernel, waiting = (sum(column) for column in zip(*threads))
        print(f"{group}, {len(threads)}: {own:.1f} {kernel:.1f} {waiting:.1f} {alive - own - kernel - waiting:.1f}; "
              f"{spread([100 * (thread[1] + thread[2]) / thread[0] for thread in threads], (0.5, 0.9, 1))}")
    ages: dict[str, list[float]] = {"left a router": [], "handed on": []}
    with (out / "frames.csv").open() as rows:
        for row in csv.DictReader(rows):
            if row["kind"] == "picture" and row["captured_ns"] and report["start_ns"] <= int(row["at_ns"]) <= report["end_ns"]:
                age_ms = (int(row["at_ns"]) - int(row["captured_ns"].split("+")[0])) / 1e6
                ages["left a router" if row["from"] else "handed on"].append(age_ms)
    print("ms after capture at half/90%/99%/last:",
          ", ".join(f"{phase} {spread(each, (0.5, 0.9, 0.99, 1))}" for phase, each in ages.items()))
    print("press to cut at half/99%/last: {p50:.0f}/{p99:.0f}/{max:.0f} ms".format(**report["cut_ms"]))


if __name__ == "__main__":
    drill_figures.play(drill_figures.parse_arguments(__doc__), watch, explain)
