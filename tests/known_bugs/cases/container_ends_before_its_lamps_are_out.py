"""A gateway that crashes puts its lamps out (venue-returns.md), in a container too, where the kernel ends every process with the first.

That is a race, so the lamps' guard is held up for a moment here. Reloads, stops and exit statuses must still work by the first process.
With --control the gateway has no process namespace of its own.
"""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from connectors_rig import CONTROL, Lamps
from feeds_rig import children
from rig import TALLY, at, expect, finish, give_up, wait_for
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

BOX = ["unshare", "--kill-child", *([] if CONTROL else ["--map-current-user", "--pid", "--mount-proc"])]
if subprocess.run([*BOX, "true"]).returncode:
    give_up("this needs a process namespace")


def family(pid, word):
    """Those of its descendants whose command has that word, the eldest first."""
    return [each for child, words in children(pid).items() for each in [child] * (word in words.split()) + family(child, word)]


def start():
    lamps.words.clear()
    box = show.spawn([*BOX, show.binary, "venue", "show.toml", "v"], "v.log")
    wait_for(lambda: lamps.now().get(0) == "red" and family(box.pid, "guard-lamps"), 15) or give_up("the lamp is not lit")
    time.sleep(1)
    return box, family(box.pid, "venue")


def reload(first):
    inside = [] if CONTROL else ["nsenter", "-t", str(first), "--user", "--preserve-credentials", "--pid", "--mount"]
    return subprocess.run([*inside, show.binary, "reload", str(first if CONTROL else 1)], timeout=8).returncode


OUTPUT = [{"name": "out", "initial": "v/cam1", "on_air": True}]
with Nodes(whole_text([venue_keys(2, tally=[{"to": at(TALLY)}])], [hub_keys()], OUTPUT)) as show, Lamps() as lamps:
    show.bring_up(*HUB)
    box, (first, *_) = start()
    file = Path(show.folder, "show.toml")
    text = file.read_text()
    file.write_text("[")
    statuses = [reload(first)]
    file.write_text(text)
    statuses.append(reload(first))
    os.kill(first, signal.SIGTERM)
    statuses.append(box.wait(20))
    expect("a bad reload, a good one and a stop end with 1, 0 and 0", statuses, statuses == [1, 0, 0])

    box, (*_, gateway) = start()
    guard, = family(box.pid, "guard-lamps")
    os.kill(guard, signal.SIGSTOP)
    os.kill(gateway, signal.SIGKILL)
    time.sleep(0.1)
    with contextlib.suppress(ProcessLookupError):
        os.kill(guard, signal.SIGCONT)
    status = box.wait(20)
    wait_for(lambda: lamps.now()[0] != "red", 3)
    expect("the lamp is dark after a crash", lamps.now()[0], lamps.now()[0] != "red")
    expect("the container has failed", status, status != 0)
finish()
