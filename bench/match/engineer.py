"""An engineer, who founds the show. If it is restless, they change it once a minute, and record what `apply` says."""

import shutil
import subprocess
from pathlib import Path

from plan import Plan
from record import Clock, Record
from shape import DESK_PORT, HUBS, LAYOUT, routers
from show_file import show_file

EVERY_S = 60
DRAINED = routers(HUBS[-1])[-1]
REDEALS = {3: ["drain", DRAINED, "--wait-s", "40"], 6: ["undrain", DRAINED], 7: ["rebalance"]}  # by minute, in each ten


def run_engineer(program: Path, plan_folder: Path, office: Path, start_s: float, clock: Clock, record: Record) -> None:
    plan = Plan.load(plan_folder)
    shutil.copytree(plan_folder, office)
    subprocess.run(["chmod", "-R", "go=", office], check=True)

    def command(*words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([program, *words, "--desk", f"http://127.0.0.1:{DESK_PORT}", "--token-file",
                              "engineer.token"], cwd=office, capture_output=True, text=True)

    while clock.now() < start_s and (founding := command("apply", "--new", "show.toml")).returncode:
        print(founding.stderr, flush=True)
        clock.sleep_until(clock.now() + 1)
    edits = 0
    for minute in range(1, int(plan.duration_s / EVERY_S) * LAYOUT.is_restless):
        clock.sleep_until(start_s + minute * EVERY_S)
        since = clock.now()
        if words := REDEALS.get(minute % 10):
            change = command(*words)
        else:
            edits += 1
            (office / "show.toml").write_text(show_file(plan.addresses, plan.slack_ms, edits))
            change = command("apply", "--force", "show.toml")  # An output is always on air, so only force removes one.
        record.add(since=since, until=clock.now(), status=change.returncode, words=(change.stdout + change.stderr)[-600:])
