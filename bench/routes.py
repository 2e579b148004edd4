#!/usr/bin/env python3
"""Measures repeats against delay for this build, an earlier one and bonded RIST, on even and on spiky paths.

Each run carries one camera over paths of 50, 60, 70 and 80 ms with 1% loss, of which the quickest
is cut. One row for each run goes to standard output, as CSV. routes_plot.py draws them.
"""

import argparse
import csv
import itertools
import json
import os
import queue
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
EARLIER = "5b4627a"
CARRIERS = ("framelock", EARLIER, "rist")
PROFILES: dict[str, list[str]] = {"even": [], "spiky": ["--spikes"]}
DELAYS_MS = (75, 80, 85, 90, 100, 110, 120, 150, 200, 400)
FIGURES = ("frames", "lost", "late", "wire_ratio", "emulator_dropped", "crashes")
MOST_TRIES = 5
CORES_FOR_A_RUN = {"framelock": 2, EARLIER: 2, "rist": 4}

# The earlier commit's nodes, with this commit's judge, and what that needs to start this commit's emulator.
BORROWED = ("src/instruments/impairment", "src/instruments/drill/emulator", "bench/one_camera", "bench/rig.h")
EARLIER_TARGET = """
file(GLOB sources one_camera/*.cpp ../src/impairment/*.cpp ../src/drill/emulator/*.cpp ../src/drill/faults/*.cpp)
add_executable(one_camera ${sources})
target_include_directories(one_camera PRIVATE .)
target_link_libraries(one_camera PRIVATE nodes rist srt CLI11::CLI11)
target_compile_definitions(one_camera PRIVATE FRAMELOCK_PROGRAM="%s")
"""


def rist_buffer_ms(delay_ms: int) -> int:
    """The longest with which librist hands a frame's last byte on in time: see journal/real-routes.md."""
    return max(delay_ms - 78 - max(delay_ms - 100, 0) // 20, 1)


def build_earlier(build: Path) -> Path:
    tree = build / EARLIER
    tree.mkdir(exist_ok=True)
    archive = subprocess.check_output(["git", "-C", ROOT, "archive", EARLIER])
    subprocess.run(["tar", "-x", "-C", tree], input=archive, check=True)
    for name in subprocess.check_output(["git", "-C", ROOT, "ls-files", *BORROWED], text=True).split():
        if name != "bench/one_camera/framelock.cpp":  # It is written against its own commit's nodes.
            shutil.copy2(ROOT / name, tree / name.replace("instruments/", ""))
    carrier = tree / "bench/one_camera/framelock.cpp"
    carrier.write_text(carrier.read_text().replace("kCameraMbps, course.paths()", "course.mbps, course.paths()"))
    (tree / "bench/CMakeLists.txt").write_text(EARLIER_TARGET % (build.resolve() / "framelock"))
    for command in ("cmake --preset release -DBUILD_TESTING=OFF", "cmake --build build --target one_camera"):
        subprocess.run(command.split(), cwd=tree, stdout=sys.stderr, check=True)
    return tree / "build/bench/one_camera"


def run_to_its_end(command: list[str]) -> dict[str, float]:
    """With a short buffer librist often crashes, which leaves no figures. Such runs are counted, and made again."""
    for crashes in range(MOST_TRIES):
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        if result.returncode >= 0:
            result.check_returncode()
            return {**json.loads(result.stdout), "crashes": crashes}
    return {"crashes": MOST_TRIES}


def measure(command: list[str], points: list[tuple[str, int, int]], carrier: str) -> None:
    """Several runs go at once, each on cores of its own."""
    cores = sorted(os.sched_getaffinity(0))
    share = min(CORES_FOR_A_RUN[carrier], len(cores))
    free: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - share + 1, share):
        free.put(cores[first : first + share])

    def run(point: tuple[str, int, int]) -> list[object]:
        profile, delay_ms, seed = point
        options = [*PROFILES[profile], "--cut-quickest", f"--delay-ms={delay_ms}", f"--seed={seed}"]
        options += [f"--buffer-ms={rist_buffer_ms(delay_ms)}"] if carrier == "rist" else []
        own = free.get()
        try:
            report = run_to_its_end(["taskset", "-c", ",".join(map(str, own)), *command, *options])
        finally:
            free.put(own)
        figures = [round(report[name], 2) if name in report else "" for name in FIGURES]
        return [carrier, *point, *figures]

    with ThreadPoolExecutor(free.qsize()) as pool:
        for row in pool.map(run, points):
            csv.writer(sys.stdout, lineterminator="\n").writerow(row)
            sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--earlier", type=Path, help=f"{EARLIER}'s one_camera (default: build it)")
    parser.add_argument("--carriers", nargs="+", choices=CARRIERS, default=CARRIERS)
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=list(PROFILES))
    parser.add_argument("--delays-ms", nargs="+", type=int, default=DELAYS_MS)
    parser.add_argument("--seeds", nargs="+", type=int, default=(1, 2, 3))
    parser.add_argument("--mbps", type=float, default=100, help="at which RIST must still keep up")
    parser.add_argument("--seconds", type=float, default=30, help="of each run")
    arguments = parser.parse_args()

    programs = dict.fromkeys(CARRIERS, arguments.build / "bench/one_camera")
    if EARLIER in arguments.carriers:
        programs[EARLIER] = arguments.earlier or build_earlier(arguments.build)
    print("carrier,profile,delay_ms,seed", *FIGURES, sep=",", flush=True)
    # They take turns, so that a change in the machine's load falls on all alike.
    for seed, carrier in itertools.product(arguments.seeds, arguments.carriers):
        command = [str(programs[carrier]), "rist" if carrier == "rist" else "framelock"]
        command += [f"--mbps={arguments.mbps}", f"--seconds={arguments.seconds}"]
        measure(command, list(itertools.product(arguments.profiles, arguments.delays_ms, [seed])), carrier)


if __name__ == "__main__":
    main()
