"""Hub b is stopped and removed. Later two of a's routers die, and p is to be forced to b. As docs/moves.md says, b's routers are
started first, with the new file. They are spared only if that file's last line names the survivor's NEWEST version. Here the
catalogue has had an order from `framelock start` since the last apply (--script: the file is generated, and has no such line).
They exit with 2 at every start, and the forced move fails. --control: neither."""
import os
import shutil
import signal
import sys
import time

from apply_rig import CONTROL, Show, expect, finish, hub, plain_show, toml, wait_for

show = plain_show()
b = {"name": "b", "router": hub("b", 11)["router"]}
show["hub"] = [hub("a"), b]
A, B = ["a/r1", "a/r2", "a/r3"], ["b/r1", "b/r2", "b/r3"]
with Show(show) as s:
    s.bring_up()
    s.end(*B, by=signal.SIGTERM)
    show["hub"].pop()
    s.write(show), s.must("apply", "show.toml", quiet=True)
    if not CONTROL and "--script" not in sys.argv:
        s.end(*A)
        for name in A[:2]:
            shutil.rmtree(os.path.join(s.home(name), "stores"))
        s.start(*A), time.sleep(8), s.must("start", "p")
    s.end(*A[:2])
    show["hub"].append(b)
    show["production"][0]["routers"] = B
    show["production"][0].update(hub="b", deliver=["a"])
    s.put("show.toml", toml(show)) if "--script" in sys.argv else s.write(show)
    for name in B:
        shutil.copy(os.path.join(s.folder, "show.toml"), s.home(name))
    for _ in range(2):
        for name in B:
            if name not in s.nodes or s.nodes[name].poll() is not None:
                s.start(name)
        time.sleep(12)
        print("exit statuses:", [s.nodes[name].poll() for name in B])
    status, said = s.run("apply", "show.toml", "--force", quiet=True)
    expect("p is on air", said.splitlines()[-2:], status == 0 and wait_for(s.is_on_air, 10))
finish()
