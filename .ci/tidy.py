#!/usr/bin/env python3
"""tidy.py JOBS FILE...: runs clang-tidy on each file, unless the very same input has passed before.

The input is clang-tidy's version and settings, the compiler's options, and the text of the file with all that it
includes. Only passes are remembered, in ~/.cache/framelock-tidy, which may be deleted at any time.
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

TIDY = ["clang-tidy", "-p", "build", "--quiet", "--extra-arg=-fno-caret-diagnostics"]
PASSES = Path.home() / ".cache" / "framelock-tidy"
COMMANDS: dict[str, str] = {entry["file"]: entry["command"]
                            for entry in json.loads(Path("build/compile_commands.json").read_text())}


def name_of_input(file: str, command: str) -> str:
    options = shlex.split(command)[1:]
    del options[options.index("-o"):]
    text = b"\0".join([
        shlex.join(TIDY + options).encode(),
        subprocess.check_output(["clang-tidy", "--version"]),
        subprocess.check_output([*TIDY, "--dump-config", file]),
        subprocess.check_output(["clang++", *options, "-w", "-E", "-frewrite-includes", os.path.abspath(file)])])
    return hashlib.sha256(text.replace(os.getcwdb(), b".")).hexdigest()


def built_plugin() -> Path:
    source = Path(__file__).with_name("own_code_only.cpp")
    name = hashlib.sha256(source.read_bytes() + subprocess.check_output(["clang-tidy", "--version"])).hexdigest()
    plugin = PASSES / f"{name}.so"
    if plugin.exists():
        return plugin
    headers = subprocess.check_output(["llvm-config-14", "--includedir"], text=True).strip()
    with tempfile.TemporaryDirectory(dir=PASSES) as folder:
        built, faulty = Path(folder, "plugin.so"), Path(folder, "faulty.cpp")
        subprocess.run(["clang++", "-std=c++17", "-shared", "-fPIC", "-fno-rtti", "-isystem", headers, source, "-o", built],
                       check=True)
        faulty.write_text("namespace own { typedef int Number; }")
        found = subprocess.run(["clang-tidy", f"--load={built}", "--checks=modernize-use-using", faulty, "--"],
                               capture_output=True, text=True)
        assert "[modernize-use-using" in found.stdout, "the plugin hides our own code from clang-tidy"
        built.rename(plugin)
    return plugin


def passes(plugin: Path, file: str) -> bool:
    command = COMMANDS.get(os.path.abspath(file))
    # clang-tidy guesses the options of a file that is not in the build, so its input has no name.
    mark = PASSES / name_of_input(file, command) if command else None
    if mark and mark.exists():
        return True
    # A check that cannot see into the system's templates may complain wrongly, so a complaint is judged in full.
    passed = (subprocess.run([*TIDY, f"--load={plugin}", file], capture_output=True).returncode == 0
              or subprocess.run([*TIDY, file]).returncode == 0)
    if mark and passed:
        mark.touch()
    return passed


if __name__ == "__main__":
    PASSES.mkdir(parents=True, exist_ok=True)
    # The largest start first, so that no core waits for them at the end.
    files = sorted(sys.argv[2:], key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(int(sys.argv[1])) as pool:
        sys.exit(not all(list(pool.map(partial(passes, built_plugin()), files))))
