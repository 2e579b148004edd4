#!/usr/bin/env python3
"""Plays one drill live, and prints its figures on one line, so that two builds can be run in turn and compared.

Of a drill that fails it prints every complaint and what was shed, and keeps the record.
"""

import argparse
import json
import pathlib
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from typing import Any

Report = dict[str, Any]


def complaints(report: Report) -> list[str]:
    found = []
    for check in report["checks"]:
        found += [f"check {check['check']}: {example}" for example in check["examples"]]
        if check["failures"] > len(check["examples"]):
            found.append(f"check {check['check']}: and {check['failures'] - len(check['examples'])} more")
    return [*found, *report["mishaps"], *report.get("shedding", [])]


def figures(report: Report) -> str:
    failed = [str(check["check"]) for check in report["checks"] if check["failures"]] + ["mishap"] * bool(report["mishaps"])
    cores = sum(use for role, use in report["cores"].items() if role != "emulator")
    roles = " ".join(f"{role} {use:.2f}" for role, use in sorted(report["cores"].items()))
    return (f"{'passed' if report['passed'] else 'FAILED ' + '+'.join(failed)}, "
            f"up in {report.get('carrying_s', report['on_air_s']):.1f} s, {report['repeats']} repeats, "
            f"{report['stalled_frames']} stalled, cut p99 {report['cut_ms']['p99']:.0f} ms, "
            f"{report['wan_bytes'] / report['needed_bytes']:.3f} times the bytes, "
            f"{report['hub_bytes'] / 1e9:.1f} GB between hubs, {roles}, {cores:.2f} cores")


def parse_arguments(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("program", help="a framelock program, of this or an earlier release")
    parser.add_argument("drill")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="for `framelock drill`, such as --mbps 150")
    return parser.parse_args()


def play(arguments: argparse.Namespace, watch: Callable[[int], None] = lambda pid: None,
         explain: Callable[[pathlib.Path, Report], None] = lambda out, report: None) -> None:
    """`watch` is called with the drill's process twice a second, and `explain` with its record."""
    name = " ".join([pathlib.Path(arguments.drill).stem, *arguments.options])
    out = pathlib.Path(tempfile.mkdtemp(prefix="framelock-drill-"))
    with (out / "drill.txt").open("w") as said:
        drill = subprocess.Popen([arguments.program, "drill", arguments.drill, "--out", str(out), *arguments.options],
                                 stdout=said, stderr=said)
        while drill.returncode is None:
            watch(drill.pid)
            try:
                drill.wait(0.5)
            except subprocess.TimeoutExpired:
                pass
    if not (out / "report.json").exists():
        print(f"{(out / 'drill.txt').read_text()}{name}: did not run. Its logs are in {out}")
        return
    report = json.loads((out / "report.json").read_text())
    if not report["passed"]:
        print(*(f"- {complaint}" for complaint in complaints(report)), f"The record is in {out}", sep="\n")
    explain(out, report)
    print(f"{name}: {figures(report)}")
    if report["passed"]:
        shutil.rmtree(out)


if __name__ == "__main__":
    play(parse_arguments(__doc__))
