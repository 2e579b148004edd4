"""Hub b is stopped and removed. Later two of a's routers die, and p is to be forced to b. As docs/moves.md says, b's routers
are started first, with the new file. a/r3 tells them that version 2 removed them, and they exit with 2, which systemd does not
restart. So the order fails. --control starts them on empty disks."""
import shutil
import signal
import time

from record_rig import CONTROL, expect, finish, routers, say
from tools_rig import Tools, production, text_of

A, B, EDGE = routers("a"), routers("b"), ["v", "c/receiver", "c/desk"]
show = {"nodes": EDGE + A + B, "productions": [production("p", A, deliver=["c"])], "top": {"catalogue": {"routers": A}}}
with Tools(show, "c/desk") as plant:
    plant.found(*show["nodes"]), time.sleep(1), plant.end(*B, by=signal.SIGTERM)
    show["nodes"] = EDGE + A
    plant.must_change(), plant.end(*A[:2])
    show["nodes"] += B
    show["productions"][0]["routers"] = show["top"]["catalogue"]["routers"] = B
    plant.write(text_of(show))
    for name in B:
        if CONTROL:
            shutil.rmtree(plant.home(name))
        plant.install(name)
    plant.start(*B), time.sleep(8)
    say("exit statuses:", {name: plant.nodes[name].poll() for name in B})
    status, said = plant.change("--force")
    expect("p is live", said.splitlines()[-3:], status == 0 and plant.is_live())
finish()
