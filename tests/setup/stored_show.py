#!/usr/bin/env python3
"""stored_show.py PROGRAM FIXTURE: starts the show that an earlier release left in FIXTURE, and checks all that it had.

With --write, PROGRAM is that release. It runs the show, loses its power, and leaves its whole folder in FIXTURE. The
keys and tokens there open nothing else. It uses ports 15000 to 15999 on loopback.
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

from upgrade_from import DESK, Plant, holdings, show_text, wait_for, work


def write(plant: Plant, fixture: Path) -> None:
    (plant.folder / "show.toml").write_text("as_run_days = 3660\n" + show_text(has_nmos=True))
    plant.make_secrets()
    plant.token = plant.add_token("engineer")
    plant.start()
    plant.wait_until_live()
    tokens = [plant.token, plant.add_token("anna"), plant.add_token("ben")]
    work(plant, is_recent=True)
    plant.run("token", "withdraw", "ben")
    time.sleep(4)
    told = {"tokens": tokens, "held": holdings(plant, tokens, is_recent=True)}
    plant.cut_power()
    (plant.folder / "log").unlink()
    (plant.folder / "as-told.json").write_text(json.dumps(told))
    with tarfile.open(fixture, "w:xz") as archive:
        archive.add(plant.folder, ".")


def check(plant: Plant, fixture: Path) -> None:
    with tarfile.open(fixture) as archive:
        archive.extractall(plant.folder)
    told = json.loads((plant.folder / "as-told.json").read_text())
    plant.token = told["tokens"][0]
    plant.make_secrets()
    plant.start()
    # Unpacked stores are copies, which start only by an order.
    wait_for("the order is taken", lambda: plant.run("start", "world").returncode == 0)
    plant.wait_until_live()
    time.sleep(2)  # For the rows of bookings that have fallen due.
    before: dict[str, Any] = told["held"]
    after: dict[str, Any] = json.loads(json.dumps(holdings(plant, told["tokens"], is_recent=True, log_query="&partial=1")))

    # The bookings, all of the second output, may have fallen due since.
    due = [booking for booking in before["bookings"] if booking[0] <= plant.call(DESK + "outputs")["frame"]]
    for frame, cameras in due:
        before["bookings"].remove([frame, cameras])
        before["program"][1] = cameras
        before["log"].append([frame, "world/out2", cameras, "engineer"])
    for key, held in before.items():
        assert after[key] == held, f"{key}: {held} became {after[key]}"


def main(program: str, fixture: str, *flags: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        plant = Plant(Path(folder), str(Path(program).resolve()), is_spread=False)
        try:
            (write if "--write" in flags else check)(plant, Path(fixture))
        except OSError:
            print((plant.folder / "log").read_text()[-4000:])
            raise
        finally:
            plant.cut_power()


if __name__ == "__main__":
    main(*sys.argv[1:])
