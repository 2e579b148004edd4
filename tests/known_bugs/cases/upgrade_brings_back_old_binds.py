"""Routers have `address` and `bind = "0.0.0.0:PORT"`. Under b50d400b their ports are moved by apply, one at a time, and
they follow. No copy is edited. After the upgrade they bind the stale copies' ports, and nothing airs.
--control moves no port. `one` moves only r3."""
import apply_rig
import os
import signal
import subprocess
import sys
import time

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, plain_show, wait_for
NEW = apply_rig.BINARY; apply_rig.BINARY = os.environ.get("RELEASE_b50d400b") or apply_rig.give_up("RELEASE_b50d400b must name the program of 4.0.0")
show = plain_show(); rs = show["hub"][0]["router"]
def put(n, port): rs[n] = {"address": f"127.0.0.{11+n}:{port+100*n}", "bind": f"0.0.0.0:{port+100*n}"}
def bound():
    pid = s.nodes["h/r3"].pid
    return sorted(l.split()[3] for l in subprocess.getoutput("ss -uanp").splitlines() if f"pid={pid}," in l)[:1]
for n in range(3): put(n, BASE + 1000)
with Show(show) as s:
    s.bring_up(); s.take("p/out1", "v/cam3")
    for n in [] if CONTROL else [2] if "one" in sys.argv else range(3):
        put(n, BASE + 2000)
        if s.apply(show)[0]: give_up("apply")
        time.sleep(4)
    s.end(by=signal.SIGTERM); s.start()
    if not wait_for(s.is_on_air, 20): give_up("not on air after a restart of the old release")
    print("before:", bound(), s.alarms())
    s.end(by=signal.SIGTERM); s.upgrade(NEW); s.start()
    up = wait_for(s.is_on_air, 25); time.sleep(3)
    expect("on air after the upgrade", (bound(), sorted({a[0] for a in s.alarms()})), up)
finish()
