"""A backup that is older than `secrets --new-key` cannot be restored.

r1's store is backed up, and later the show's key is replaced, both as docs/deploying.md says. Then all three routers
lose the disk that holds their state (/var/lib/framelock, or `stores`). The backup is put back on r1, the routers are
started, and `framelock start` is run. r2 and r3 refuse r1's version, which the old key signed, so nothing starts.
With --control the key is not replaced.
"""
import shutil
import signal
import time

from upkeep_rig import CONTROL, Plant, ROUTERS, expect, finish, give_up, show_text

with Plant() as plant:
    plant.found(show_text())
    plant.take("p/out1", "v/cam4")
    plant.book("p/out2", "v/cam4")
    plant.lock("p/out3")
    time.sleep(2)
    before = plant.state()
    plant.stop("h/r1")
    plant.copy(plant.path("h/r1", "stores/h/r1"), plant.path("vault", "r1"))
    plant.start("h/r1")
    time.sleep(4)
    if not CONTROL:
        plant.run("eng", "secrets", "show.toml", "--new-key", must=True)
        plant.hand_out()
        if any(done.status for done in plant.reload().values()):
            give_up("a node refused its new bundle")
        plant.run("eng", "apply", "show.toml", must=True)

    plant.stop(*ROUTERS, how=signal.SIGKILL)
    for router in ROUTERS:
        shutil.rmtree(plant.path(router, "stores"))
    plant.copy(plant.path("vault", "r1"), plant.path("h/r1", "stores/h/r1"))
    plant.start(*ROUTERS)
    time.sleep(9)
    for _ in range(2):
        if (order := plant.run("eng", "start", "p")).status == 0:
            break
    print(*sorted({f"{kind} at {node}: {text}" for kind, node, text in plant.alarms() if kind in ("no_version", "start_needs_order")}), sep="\n")
    expect("`framelock start p` starts from the backup", order.text, order.status == 0 and plant.state() == before)
    finish()
