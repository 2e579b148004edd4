#!/usr/bin/env python3
"""awake.py COMMAND...: runs a command while no core may sleep.

A virtual machine gives a sleeping core back to its host, and may wait tens of milliseconds to have it again. So each
core spins, at the priority that yields to everything else. See journal/bug-sleeping-cores.md.
"""

import os
import subprocess
import sys


def main(command: list[str]) -> int:
    for core in os.sched_getaffinity(0):
        # setpriv ends it with this program, however that ends.
        subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "taskset", "--cpu-list", str(core), "chrt", "--idle", "0",
                          "sh", "-c", "while :; do :; done"])
    return subprocess.run(command).returncode


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
