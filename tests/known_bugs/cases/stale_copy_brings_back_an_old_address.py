"""A router moves by apply, the file in force is copied to every machine, and the router moves back by apply.
Nobody edits a copy. At its next restart the router goes to the address of the stale copy.
--control does not refresh the copies."""
import signal
import subprocess
import time

from apply_rig import CONTROL, Show, expect, finish, give_up, place, plain_show
show = plain_show()
def bound(s):
    pid = s.nodes["h/r3"].pid
    return sorted({l.split()[3].split(":")[0] for l in subprocess.getoutput("ss -uanp").splitlines() if f"pid={pid}," in l})
with Show(show) as s:
    s.bring_up()
    show["hub"][0]["router"][2] = place(20)
    if s.apply(show)[0]: give_up("apply")
    time.sleep(4)
    if not CONTROL:
        text = s.in_force()
        for n in s.roles: s.put("show.toml", text, s.home(n))
    show["hub"][0]["router"][2] = place(3)
    if s.apply(show)[0]: give_up("apply")
    time.sleep(4)
    if bound(s) != ["127.0.0.13"]: give_up(bound(s))
    s.end("h/r3", by=signal.SIGTERM); s.start("h/r3"); time.sleep(7)
    expect("r3 is at version 3's 127.0.0.13", (bound(s), s.alarms()), bound(s) == ["127.0.0.13"])
    show["venue"][0]["cameras"].append("cam4")
    s.apply(show); time.sleep(4)
    expect("and after one more version", (bound(s), s.versions()), bound(s) == ["127.0.0.13"])
finish()
