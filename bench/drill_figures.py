#!/usr/bin/env python3
"""Plays one drill live, and prints its figures on one line, so that two builds can be run in turn and compared."""

import argparse
import json
import pathlib
import re
import subprocess
import tempfile


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a framelock program, of this or an earlier release")
    parser.add_argument("drill")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="for `framelock drill`, such as --mbps 150")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        out = pathlib.Path(folder) / "out"
        run = subprocess.run([arguments.program, "drill", arguments.drill, "--out", str(out), *arguments.options],
                             capture_output=True, text=True, check=False)
        name = " ".join([pathlib.Path(arguments.drill).stem, *arguments.options])
        if not (out / "report.json").exists():
            print(f"{name}: did not run: {run.stderr.strip()[-200:]}")
            return
        report = json.loads((out / "report.json").read_text())
    failed = re.findall(r"^FAILED (\d)", run.stdout, re.MULTILINE)
    for complaint in re.findall(r"^FAILED \d.*\n +- (.{1,110})", run.stdout, re.MULTILINE)[:3]:
        print(f"- {complaint}")
    cores = sum(use for role, use in report["cores"].items() if role != "emulator")
    roles = " ".join(f"{role} {use:.2f}" for role, use in sorted(report["cores"].items()))
    print(f"{name}: {'passed' if report['passed'] else 'FAILED ' + '+'.join(failed)}, {report['repeats']} repeats, "
          f"{report['stalled_frames']} stalled, cut p99 {report['cut_ms']['p99']:.0f} ms, "
          f"{report['wan_bytes'] / report['needed_bytes']:.3f} times the bytes, "
          f"{report['hub_bytes'] / 1e9:.1f} GB between hubs, {roles}, {cores:.2f} cores")


if __name__ == "__main__":
    main()
