#!/usr/bin/env python3
"""Measures framelock against its targets, and against SRT and RIST on the same work. `make bench` runs it.

It prints every run, and exits with 0 whether or not the targets hold: this is a benchmark, not a test.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
Report = dict[str, Any]
Command = Sequence[str | Path]
NEVER = float("inf")


@dataclass
class Bench:
    build: Path
    runs: int
    seconds: float

    def one_camera(self, options: str, delay_ms: float) -> Report:
        command = [str(self.build / "bench/one_camera"), *options.split()]
        command += [f"--delay-ms={delay_ms}", f"--seconds={self.seconds}"]
        report: Report = json.loads(subprocess.check_output(command))
        return report

    def show(self, title: str, command: Command, runs: int) -> None:
        """For a program that prints its own figures."""
        print(f"\n{title}", flush=True)
        for _ in range(runs):
            subprocess.run(command, check=True, env={**os.environ, "FRAMELOCK_PROGRAM": str(self.build / "framelock")})

    def drill(self, text: str, *options: str) -> Report:
        """A drill that could not run has a report with no figures."""
        with tempfile.TemporaryDirectory(dir=self.build) as folder:
            file, out = Path(folder, "drill.toml"), Path(folder, "out")
            file.write_text(text)
            command = [str(self.build / "framelock"), "drill", str(file), "--out", str(out), *options]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode not in (0, 1):
                print(f"The drill could not run: {result.stderr.strip()}")
                return {}
            report: Report = json.loads((out / "report.json").read_text())
            return report


def drill_text(name: str) -> str:
    return (ROOT / "drills" / f"{name}.toml").read_text()


def heading(title: str) -> None:
    print(f"\n{title}\n{'':64}{'each run':>30}{'at most':>10}", flush=True)


def row(what: str, values: Sequence[float], at_most: float | None = None) -> None:
    line = f"  {what:62}{'  '.join(f'{value:.4g}' for value in values):>30}"
    if at_most is not None:
        line += f"{at_most:>10.4g}  {'held' if max(values) <= at_most else 'MISSED'}"
    print(line, flush=True)


def smallest_clean(is_clean: Callable[[int], bool], delays_ms: range) -> float:
    """Bisects, so the result is a delay that was clean, one step above one that was not."""
    low, high = 0, len(delays_ms)
    while low < high:
        middle = (low + high) // 2
        low, high = (low, middle) if is_clean(delays_ms[middle]) else (middle + 1, high)
    return delays_ms[low] if low < len(delays_ms) else NEVER


def measure_cost(bench: Bench) -> None:
    heading("One 300 Mbit/s camera on paths of 50 to 80 ms with 1% loss: sender and receiver together")
    # Each has a delay that is ample for it.
    delays_ms = {"rist": 500, "srt --paths 1": 800, "framelock": 200, "framelock --no-gro": 200}
    delays_ms["framelock --duplicate"] = 200
    # They take turns, so that a change in the machine's load falls on all alike.
    rounds = [{name: bench.one_camera(name, ms) for name, ms in delays_ms.items()} for _ in range(bench.runs)]
    for name in delays_ms:
        row(f"{name}: cores", [run[name]["cores"] for run in rounds])
        row(f"{name}: bytes on the wire for each carried", [run[name]["wire_ratio"] for run in rounds])
        row(f"{name}: frames lost of {rounds[0][name]['frames']}", [run[name]["lost"] for run in rounds])
        row(f"{name}: frames whole but late", [run[name]["late"] for run in rounds])
    for name, share in (("framelock", 0.1), ("framelock --no-gro", 0.25)):
        row(f"{name}: share of RIST's cores", [run[name]["cores"] / run["rist"]["cores"] for run in rounds], share)


def measure_delay(bench: Bench) -> None:
    heading("The smallest delay in ms that loses no frame, on one 80 ms path with 1% loss")
    for name, delays_ms, target in (
        ("srt", range(200, 1000, 25), None),
        ("rist", range(200, 1000, 25), None),
        ("framelock", range(100, 415, 5), 130),
    ):

        def is_clean(delay_ms: int, name: str = name) -> bool:
            report = bench.one_camera(f"{name} --paths 1", delay_ms)
            # The peers hand frames on at the last moment, so any stall of the machine makes one late.
            return bool(report["lost"] == 0 and (report["late"] == 0 or name != "framelock"))

        row(name, [smallest_clean(is_clean, delays_ms) for _ in range(bench.runs)], target)


FIGURES: dict[str, Callable[[Report], Any]] = {
    "failed": lambda report: 0 if report["passed"] else 1,
    "repeats": lambda report: report["repeats"],
    "frames touched by stalls of the machine": lambda report: report["stalled_frames"],
    "packets that the emulator was too slow for": lambda report: report["emulator_dropped"],
    "wan_bytes / needed_bytes": lambda report: report["wan_bytes"] / max(report["needed_bytes"], 1),
    "cores of all nodes": lambda report: sum(used for role, used in report["cores"].items() if role != "emulator"),
    "MB of the largest node": lambda report: max(mb for role, mb in report["peak_rss_mb"].items() if role != "emulator"),
    "wait with queueing, p99 ms": lambda report: report["wait_ms"]["p99"],
    "share of switches acknowledged": lambda report: report["acked_share"],
}

LEAN = {"wan_bytes / needed_bytes": 2.3}
# Each drill's targets, and its fixed delay in ms where its cuts have targets too.
DRILLS: dict[str, tuple[dict[str, float], int | None]] = {
    "every-camera": (LEAN, 200),
    "floor": ({}, 120),
    "congested-venue": ({}, None),
    "768-flows": ({}, None),
    "kestrel": ({**LEAN, "cores of all nodes": 12, "MB of the largest node": 4000}, 200),
}


def cut_target_ms(kind: str, delay_ms: int) -> int:
    """For one of the report's kinds of cut. No path of these drills is over 80 ms, and no lead over 220."""
    warm_ms = 60 + (220 if "three hubs" in kind else 0)
    at_home_ms = warm_ms if "warm" in kind else max(warm_ms, 80 + delay_ms + 40)
    return at_home_ms + (80 if "remote" in kind else 0)


def show_drill(bench: Bench, title: str, text: str, targets: dict[str, float], delay_ms: int | None) -> None:
    heading(title)
    reports = [bench.drill(text) for _ in range(bench.runs)]
    for name, figure in FIGURES.items():
        row(name, [figure(report) if report else NEVER for report in reports], targets.get(name))
    cuts = [report["unqueued_cut_ms"] for report in reports if report]
    for kind in sorted({kind for run in cuts for kind in run}):
        target_ms = cut_target_ms(kind, delay_ms) if delay_ms else None
        row(f"p99 ms, {kind}", [run[kind]["p99"] for run in cuts if kind in run], target_ms)


def measure_drills(bench: Bench) -> None:
    for name, (targets, delay_ms) in DRILLS.items():
        show_drill(bench, f"drills/{name}.toml", drill_text(name), {"failed": 0, **targets}, delay_ms)
    impatient = re.sub(r"(?m)^\[operators\]$", "[operators]\npatience_ms = 1000", drill_text("kestrel"))
    show_drill(bench, "drills/kestrel.toml with patience_ms = 1000, too little for a burst", impatient, {}, None)


def measure_rtp(bench: Bench) -> None:
    for options in (list[str](), ["--no-gro"]):
        heading(" ".join(["24 JPEG XS cameras in at one venue over RTP, and 10 out at one receiver", *options]))
        command = [str(bench.build / "bench/rtp_load"), f"--seconds={bench.seconds}", *options]
        runs = [json.loads(subprocess.check_output(command)) for _ in range(bench.runs)]
        row(f"frames lost on the way in, of {runs[0]['frames_in']}", [run["rtp_in_dropped_frames_total"] for run in runs], 0)
        row(f"frames lost on the way out, of {runs[0]['frames_out']}", [run["lost_out"] for run in runs], 0)
        row("packets dropped at the venue's sockets", [run["rtp_in_kernel_drops_total"] for run in runs], 0)
        row("longest stall of a camera's thread, ms", [run["camera_stall_ms"] for run in runs])
        row("repeats", [run["rtp_out_repeats_total"] for run in runs])
        row("frames skipped by a receiver that was held up", [run["rtp_out_skipped_frames_total"] for run in runs])
        row("cores of the venue", [run["cores"]["v"] for run in runs])
        row("cores of the receiver", [run["cores"]["hub/receiver"] for run in runs])


def measure_floor(bench: Bench) -> None:
    heading("The smallest delay in ms at which drills/floor.toml passes")

    def passes(delay_ms: int) -> bool:
        return bool(bench.drill(drill_text("floor"), f"--delay-ms={delay_ms}").get("passed"))

    row("floor", [smallest_clean(passes, range(95, 130, 5)) for _ in range(bench.runs)], 105)


def measure_emulator(bench: Bench) -> None:
    for options in ("--gbps 125", "--gbps 60 --reorder"):
        bench.show(f"The link emulator alone, {options}", [bench.build / "bench/emulator_load", *options.split()], bench.runs)


def measure_console(bench: Bench) -> None:
    for title, options in (
        ("Takes that land on the frame that was seen, with routers in one hub and a 200 ms delay", "sight 200 router"),
        ("The same from another hub, with routers in three and a 460 ms delay", "sight 460 hub"),
        ("A multiviewer of 24 tiles, while 60 operators watch", "watch 60"),
    ):
        bench.show(title, ["node", ROOT / "bench/console.js", *options.split()], bench.runs)


def measure_interfaces(bench: Bench) -> None:
    bench.show("Each feature through each interface", ["node", ROOT / "bench/interfaces/main.js"], bench.runs)


def measure_protection(bench: Bench) -> None:
    command: Command = [ROOT / "bench/protection.py", "--program", bench.build / "framelock"]
    bench.show("Coded against duplicate protection, simulated", command, runs=1)  # Its seeds fix every figure.


PARTS = {
    "cost": measure_cost,
    "delay": measure_delay,
    "drills": measure_drills,
    "rtp": measure_rtp,
    "floor": measure_floor,
    "emulator": measure_emulator,
    "console": measure_console,
    "interfaces": measure_interfaces,
    "protection": measure_protection,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"any of {', '.join(PARTS)} (default: all)")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=10, help="of each run with one camera")
    arguments = parser.parse_args()
    if unknown := set(arguments.parts) - set(PARTS):
        parser.error(f"no such part: {', '.join(sorted(unknown))}")
    if arguments.runs < 1:
        parser.error("--runs must be at least 1")
    for part in arguments.parts or PARTS:
        PARTS[part](Bench(arguments.build, arguments.runs, arguments.seconds))


if __name__ == "__main__":
    main()
