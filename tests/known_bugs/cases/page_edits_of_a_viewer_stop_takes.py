"""An edit of far too many pages is not refused quickly. It holds the desk's one API thread.

The show has the brief's 192 cameras. A view-only token sends edits that name 28,000 pages, where 32 are allowed.
Each is under 256 KiB, and all are inside the token's rate limit. Meanwhile a director takes five times a second.
With --control the edits are as long and as many, but name 33 pages and are padded with spaces.
"""
import itertools
import string

import contextlib
import json
import threading
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, give_up

names = ["".join(name) for name in itertools.islice(itertools.product(string.ascii_letters, repeat=3), 33 if CONTROL else 28000)]
edit = json.dumps({"pages": dict.fromkeys(names, [])}, separators=(",", ":")).ljust(255_000)
text = text_of([{"name": "p", "outputs": 1, "carry": ["v/cam1", "v/cam2"]}], [{"name": "v", "cameras": 192}], video={"mbps": 0.05})
with Cluster(text, tokens={"vic": ["--view-only"]}) as show:
    link, statuses, answers = show.socket(), [], []
    origin = show.clock()["ms"] - time.monotonic() * 1000

    def post():
        with contextlib.suppress(OSError):
            statuses.append(show.call("/v1/page-edits", edit, who="vic", timeout=30)[0])
    posts = [threading.Thread(target=post) for _ in range(16)]
    sent = {}
    for turn in range(40):
        if turn == 5:
            for each in posts:
                each.start()
        sent[turn] = time.monotonic()
        link.send({"type": "take", "id": turn, "changes": {"p/out1": [f"v/cam{1 + turn % 2}"]},
                   "pressed_ms": int(origin + sent[turn] * 1000)})
        time.sleep(0.2)
    answers = [link.next("answer", "error", seconds=20) or give_up("a take had no answer") for _ in sent]
    for each in posts:
        each.join()
    lost = [each.get("reason") for each in answers if each.get("result") != "ack"]
    slowest = max(each["at"] - sent[each["id"]] for each in answers)
    expect("the director's 40 takes are acknowledged",
           f"{len(lost)} were not: {set(lost)}; the slowest answer took {slowest:.1f} s; the edits got {set(statuses)}", len(lost) <= 1)
finish()
