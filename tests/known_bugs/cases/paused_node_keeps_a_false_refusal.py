"""Under `framelock up`, the gateway is paused over a refused reload and the corrected one.

No `show_refused` should stand afterwards. --control leaves the gateway running.
"""
import os
import signal
import time
from pathlib import Path

from operator_rig import Plant, show_text
from rig import expect, finish, give_up, wait_for
from store_rig import CONTROL


def gateway_under(up: int) -> int:
    children = Path(f"/proc/{up}/task/{up}/children").read_text().split()
    return next(int(child) for child in children if "\0venue\0" in Path(f"/proc/{child}/cmdline").read_text())


def await_line(line: str) -> None:
    if not wait_for(lambda: line in show.read("nodes.log"), 10):
        give_up(f"the log lacks {line!r}")


with Plant(show_text()) as show:
    show.up()
    show.wait_live()
    gateway = gateway_under(show.up_process.pid)
    if not CONTROL:
        os.kill(gateway, signal.SIGSTOP)
    show.write(show_text(top="colour = 1\n"))
    show.reload()
    await_line("the old one stays")
    time.sleep(0.5)
    show.write(show_text(cameras=5))
    show.reload()
    await_line("[h/desk] [info] the new show file is in use")
    os.kill(gateway, signal.SIGCONT)
    await_line("[v] [info] the new show file is in use")
    time.sleep(5)
    refusals = [alarm for alarm in show.alarms() if alarm[0] == "show_refused"]
    expect("no show_refused", refusals, not refusals)
finish()
