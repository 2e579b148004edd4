#!/usr/bin/env python3
"""Plays the same simulated drills with each mode of protection, and prints their repeats and bytes."""

import argparse
import concurrent.futures
import dataclasses
import itertools
import re
import subprocess
import tempfile

SECONDS = 4
OUTPUTS = 2
MODES = ("coded", "duplicate")


@dataclasses.dataclass(frozen=True)
class Setting:
    name: str
    mbps: float
    delay_ms: int


SETTINGS = (
    Setting("5 kB, 120 ms", 2, 120),
    Setting("5 kB, 300 ms", 2, 300),
    Setting("250 kB, 120 ms", 100, 120),
    Setting("250 kB, 300 ms", 100, 300),
)


def cut(paths: list[int], at_s: float = 1) -> str:
    return f'{{ at_s = {at_s}, do = "cut", site = "v1", paths = {paths} }}'


def loss(share: float, burst: int = 4) -> str:
    return f'{{ at_s = 1, do = "loss", site = "v1", loss = {share}, loss_burst = {burst} }}'


KILL = '{ at_s = 1, do = "kill", node = "a/r1" }'
FAULTS: dict[str, list[str]] = {
    "none": [],
    "one path fails": [cut([1])],
    "two paths fail, 1 s apart": [cut([1]), cut([2], 2)],
    "two paths fail together": [cut([1, 2])],
    "three paths fail together": [cut([1, 2, 3])],
    "a router dies": [KILL],
    "a router and a path together": [KILL, cut([1])],
    **{f"{share:.0%} loss on all paths": [loss(share)] for share in (0.01, 0.05, 0.1, 0.2)},
    "2% loss in runs of 50": [loss(0.02, 50)],
    "5% loss and a failed path": [loss(0.05), cut([1])],
}


def drill_text(events: list[str], setting: Setting, mode: str) -> str:
    return f"""
        duration_s = {SECONDS}
        video = {{ mbps = {setting.mbps} }}
        venue = [{{ name = "v1", cameras = {OUTPUTS} }}]
        hub = [{{ name = "a" }}]
        production = [{{ name = "p", outputs = {OUTPUTS}, survive = "router", delay_ms = {setting.delay_ms} }}]
        network = {{ protection = "{mode}" }}
        operators = {{ per_minute = 0 }}
        expect = {{ max_repeats = {SECONDS * OUTPUTS * 50} }}
        event = [{", ".join(events)}]"""


def play(program: str, text: str, seed: int) -> tuple[int, float]:
    """The repeats, and the venue's bytes as a multiple of those needed. Any other failure is an error."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(text)
        file.flush()
        run = subprocess.run(
            [program, "simulate", file.name, f"--seed={seed}"], capture_output=True, text=True, check=False
        )
    figures = re.search(r"(\d+) repeat.*Venues sent ([\d.]+) times", run.stdout, re.DOTALL)
    if run.returncode != 0 or figures is None:
        raise RuntimeError(f"seed {seed} of {text}\n{run.stdout}{run.stderr}")
    return int(figures[1]), float(figures[2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/framelock")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()

    print(f"Repeats in {options.seeds * SECONDS * OUTPUTS * 50} frames (and bytes), {' / '.join(MODES)}.\n")
    print("| fault |", " | ".join(setting.name for setting in SETTINGS), "|")
    print("| --- " * (len(SETTINGS) + 1) + "|")
    seeds = range(1, options.seeds + 1)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        for fault, events in FAULTS.items():
            runs = {
                key: [pool.submit(play, options.program, drill_text(events, *key), seed) for seed in seeds]
                for key in itertools.product(SETTINGS, MODES)
            }
            cells = []
            for setting in SETTINGS:
                results = [[run.result() for run in runs[setting, mode]] for mode in MODES]
                repeats = " / ".join(str(sum(count for count, _ in mode)) for mode in results)
                ratios = " / ".join(f"{sum(ratio for _, ratio in mode) / len(mode):.1f}" for mode in results)
                cells.append(f"{repeats} ({ratios})")
            print(f"| {fault} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
