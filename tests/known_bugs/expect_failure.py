#!/usr/bin/env python3
"""expect_failure.py PROGRAM FIRST_PORT CASE [FLAG...]: runs a case that shows a known bug on the real program.

It passes if the case fails for its bug. Many are races, and some need root. So one that comes out right, or says that
it could not be set up, counts as skipped, and says which. One that crashes, hangs or gives no verdict fails.
`--control` leaves the trigger out, and must then come out right. So must a case that has `--mended`.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
RIGHT, WRONG, NOT_SET_UP = 0, 1, 2  # A case's exit status
PASSED, FAILED, SKIPPED = 0, 1, 77  # This script's


def verdict(status: int, output: str) -> tuple[int, str]:
    # Python's own status for an exception or a syntax error is that of a bug, so the words decide too.
    if "Traceback (most recent call last)" in output:
        return FAILED, "The case crashed."
    if status == WRONG and re.search(r"^FAIL\b", output, re.MULTILINE):
        return PASSED, "It failed, as expected."
    if status == RIGHT and re.search(r"^PASS\b", output, re.MULTILINE):
        return SKIPPED, "The bug did not show."
    if status == NOT_SET_UP and (why := re.search(r"^SETUP FAILED: (.*)", output, re.MULTILINE)):
        return SKIPPED, f"It could not be set up: {why[1]}"
    return FAILED, f"The case hung, or ended with no verdict. Its status was {status}."


def main(program: str, first_port: str, case: str, *flags: str) -> int:
    settings = {"FRAMELOCK": os.path.abspath(program), "BASE_PORT": first_port, "PYTHONPATH": str(HERE / "rigs"),
                "SRT_UNIT": str(HERE.parents[1] / "packaging" / "framelock-srt@.service")}
    run = subprocess.run(["timeout", "-k", "10", "240", sys.executable, "-B", HERE / "cases" / f"{case}.py", *flags],
                         env=os.environ | settings, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                         stderr=subprocess.STDOUT, text=True, errors="replace")
    print(run.stdout, end="")
    if "--mended" in flags:
        return SKIPPED if run.returncode == NOT_SET_UP else run.returncode
    if "--control" in flags:
        return run.returncode
    status, words = verdict(run.returncode, run.stdout)
    print(words)
    return status


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
