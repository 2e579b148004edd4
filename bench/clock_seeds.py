#!/usr/bin/env python3
"""Runs the clock's simulated scenarios on many seeds, and prints each one's errors."""

import argparse
import collections
import concurrent.futures
import json
import pathlib
import statistics
import subprocess
import tempfile
from typing import Any


def run_seed(program: str, pattern: str, seed: int) -> list[dict[str, Any]]:
    with tempfile.TemporaryDirectory() as folder:
        results = pathlib.Path(folder) / "results.json"
        flags = [f"--gtest_random_seed={seed}", f"--gtest_filter={pattern}", f"--gtest_output=json:{results}"]
        subprocess.run([program, *flags], stdout=subprocess.DEVNULL, check=False)
        return [test for suite in json.loads(results.read_text())["testsuites"] for test in suite["testsuite"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/tests/clock_test")
    parser.add_argument("--filter", default="*Clock.*")
    parser.add_argument("--seeds", type=int, default=24)
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()

    runs: dict[str, list[dict[str, Any]]] = collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        for tests in pool.map(lambda seed: run_seed(options.program, options.filter, seed), range(options.seeds)):
            for test in tests:
                runs[test["name"]].append(test)

    print(f"{'scenario':64} {'failed':>6} {'median p99 ms':>14} {'worst ms':>9}")
    for name, tests in runs.items():
        errors = [text.split() for test in tests for key, text in test.items() if key.startswith("errors_ms")]
        p99 = statistics.median(float(pair[0]) for pair in errors or [["nan"]])
        worst = max((float(pair[1]) for pair in errors), default=float("nan"))
        print(f"{name:64} {sum('failures' in test for test in tests):6} {p99:14.2f} {worst:9.2f}")


if __name__ == "__main__":
    main()
