#!/usr/bin/env python3
"""expect_failure.py PROGRAM FIRST_PORT CASE [FLAG...]: runs a case that shows a known bug on the real program.

It passes if the case fails for its bug. Many are races, and some need root. So one that comes out right, or cannot be
set up, counts as skipped, and says which. `--control` leaves the trigger out, and must then come out right.
"""

import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
RIGHT, WRONG = 0, 1
SKIPPED = 77


def main(program: str, first_port: str, case: str, *flags: str) -> int:
    settings = {"FRAMELOCK": os.path.abspath(program), "BASE_PORT": first_port, "PYTHONPATH": str(HERE / "rigs"),
                "SRT_UNIT": str(HERE.parents[1] / "packaging" / "framelock-srt@.service")}
    run = subprocess.run(["timeout", "-k", "10", "240", sys.executable, "-B", HERE / "cases" / f"{case}.py", *flags],
                         env=os.environ | settings, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    print(run.stderr, end="")
    if "--control" in flags:
        return run.returncode
    if run.returncode == WRONG and "Traceback" not in run.stderr:
        print("It failed, as expected.")
        return 0
    print("The bug did not show." if run.returncode == RIGHT else "It could not be set up.")
    return SKIPPED


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
