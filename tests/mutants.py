#!/usr/bin/env python3
"""mutants.py BUILD_DIR [schedule|shows|log|NAME...]: breaks the product in each way that a mutants.toml gives, and fails
if its simulator misses one. Only the edited files are compiled. They are linked ahead of the build's own libraries.
With --list in place of BUILD_DIR it only prints their names."""

import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parent / "src"
GROUPS = {
    group: tomllib.loads((HERE / folder / "mutants.toml").read_text())
    for group, folder in (("schedule", "schedule_sim"), ("shows", "whole_show"), ("log", "as_run_sim"))
}
MUTANTS: dict[str, Any] = GROUPS["schedule"] | GROUPS["shows"] | GROUPS["log"]
SEARCHES = (
    ("story", 0, 120),
    ("storm", 0, 300),
    ("match", 0, 60),
    ("rise", 0, 20),
    ("odd", 0, 20),
    ("moves", 0, 300),
    ("snapshots", 0, 300),
    ("storm", 300, 20_000),
)
LEASE_SEARCHES = (("leases", 0, 20_000),)
SHOW_SEEDS = range(1, 61)
LOG_SEEDS = range(1, 81)


def edit(files: dict[str, str], edits: list[list[str]], name: str = "an edit") -> dict[str, str]:
    for file, old, new in edits:
        text = files.get(file) or (SOURCE / file).read_text()
        if text.count(old) != 1:
            sys.exit(f"{name}: {old!r} occurs {text.count(old)} times in {file}")
        files[file] = text.replace(old, new)
    return files


def edited_files(name: str) -> dict[str, str]:
    mutant = MUTANTS[name]
    return edit(edited_files(mutant["extends"]) if "extends" in mutant else {}, mutant["edits"], name)


def compiler(build: Path, folder: Path) -> tuple[list[str], list[Path]]:
    """The command that compiled the program in that folder, less its files, and the objects that it made."""
    entries = json.loads((build / "compile_commands.json").read_text())
    objects = []
    for entry in (each for each in entries if Path(each["file"]).resolve().parent == folder):
        words = shlex.split(entry["command"])
        output = words.index("-o")
        objects.append(Path(entry["directory"]) / words[output + 1])
    return [*words[:output], "-w", "-O1", "-g0"], objects


def shared_libraries(program: Path) -> list[str]:
    """Those that it names itself."""
    headers = subprocess.run(["objdump", "-p", program], capture_output=True, text=True, check=True).stdout
    return [f"-l:{name}" for name in re.findall(r"NEEDED +(lib\S+)", headers)]


def link(build: Path, files: dict[str, str], command: list[str], objects: list[Path], original: Path, program: Path,
         *more: str) -> None:
    """Makes a program that is the original but for those files, which it writes beside the program."""
    sources = []
    for file, text in files.items():
        sources.append(program.with_name(Path(file).name))
        sources[-1].write_text(text)
    libraries = [build / f"lib{name}.a" for name in ("sim", "drill", "impairment", "nodes")]
    inputs: list[str | Path] = [*sources, *objects, *libraries, *shared_libraries(original), *more]
    subprocess.run([*command, *inputs, "-o", program], check=True)


def search_schedule(program: Path, invariants: str) -> str | None:
    """The first failure of one of these invariants. Others are passed over, since they may be accidents."""
    for kind, seed, end in LEASE_SEARCHES if invariants == "leases" else SEARCHES:
        while seed < end:
            run = subprocess.run([program, kind, str(end - seed), str(seed)], capture_output=True, text=True)
            failure = re.match(r"\w+ seed (\d+) fails: ([\w ]+):.*", run.stdout)
            if not failure:
                run.check_returncode()
                break
            if re.fullmatch(invariants, failure[2]):
                return failure[0]
            seed = int(failure[1]) + 1
    return None


def search_shows(program: Path, original: Path, play: str, words: str) -> str | None:
    """The first seed in which the judge says those words of the mutant, and passes the product as it is."""
    what = HERE / "whole_show" / play if play.endswith(".toml") else play
    for seed in SHOW_SEEDS:
        arguments = ["simulate", str(what), "--seed", str(seed)]
        run = subprocess.run([program, *arguments], capture_output=True, text=True)
        complaint = re.search(rf"- (.*(?:{words}).*)", run.stdout)
        if run.returncode != 1:
            run.check_returncode()
        elif complaint and subprocess.run([original, *arguments], capture_output=True).returncode == 0:
            return f"{play} seed {seed} fails: {complaint[1]}"
    return None


def search_log(program: Path, kinds: str) -> str | None:
    """The first fault of one of these kinds. The product as it is passes every one of these seeds."""
    for seed in LOG_SEEDS:
        run = subprocess.run([program, "1", str(seed)], capture_output=True, text=True)
        if failure := re.match(rf"log seed \d+ fails: (?:{kinds}):.*", run.stdout):
            return failure[0]
    return None


def search_tests(program: Path, tests: str) -> str | None:
    """The first of these tests that fails. The product as it is passes them all."""
    arguments = [f"--gtest_filter={tests}", "--gtest_fail_fast"]
    run = subprocess.run([program, *arguments], capture_output=True, text=True)
    failure = re.search(r"FAILED +\] (\S+)", run.stdout)
    return f"{failure[1]} fails" if failure else None


def hunt(name: str, build: Path) -> bool:
    mutant = MUTANTS[name]
    is_show = name in GROUPS["shows"]
    simulator = "as_run_sim" if name in GROUPS["log"] else "schedule_sim"
    original = build / ("framelock" if is_show else f"tests/{simulator}/{simulator}")
    command, objects = compiler(build, SOURCE / "cli" if is_show else HERE / simulator)
    if "test" in mutant:
        suite, usual_source = ("whole_show", "moves_test") if is_show else ("schedule", "seats_test")
        suite = mutant.get("suite", suite)
        original = build / f"tests/{suite}_test"
        source = mutant.get("file", usual_source)
        objects = [each for each in compiler(build, HERE / suite)[1] if source in each.name]
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder, "mutant")
        more = ["-lgmock_main", "-lgmock", "-lgtest"] if "test" in mutant else []
        link(build, edited_files(name), command, objects, original, program, *more)
        if "test" in mutant:
            failure = search_tests(program, mutant["test"])
        elif is_show:
            failure = search_shows(program, original, mutant["play"], mutant["says"])
        elif name in GROUPS["log"]:
            failure = search_log(program, mutant["breaks"])
        else:
            failure = search_schedule(program, mutant.get("breaks", "agreement|durability"))
    print(f"{name}: {failure or 'NOT CAUGHT'}", flush=True)
    return failure is not None


if __name__ == "__main__":
    names = [name for word in sys.argv[2:] or GROUPS for name in GROUPS.get(word, [word])]
    if sys.argv[1] == "--list":
        print(*names)
        sys.exit()
    with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as pool:
        caught = list(pool.map(lambda name: hunt(name, Path(sys.argv[1]).resolve()), names))
    sys.exit(0 if all(caught) else 1)
