"""Under b50d400b every address changes, each (stale) copy is edited, and the show airs. The venue gives only `bind`.
The show is upgraded before the new addresses are applied. The venue forgets its edits. --control: no version before."""
import apply_rig
import json
import os
import signal
import subprocess

from apply_rig import API, BASE, CONTROL, Show, expect, finish, give_up, plain_show, wait_for
NEW = apply_rig.BINARY; apply_rig.BINARY = os.environ.get("RELEASE_b50d400b") or apply_rig.give_up("RELEASE_b50d400b must name the program of 4.0.0")
def network(verb, n):
    for h in range(10, 16): subprocess.run(["ip", "address", verb, f"10.{n}.0.{h}/32", "dev", "lo"], check=True)
def on(n):
    show = json.loads(json.dumps(plain_show()).replace(f"127.0.0.1:{API}", "DESK").replace("127.0.0.", f"10.{n}.0.").replace("DESK", f"127.0.0.1:{API}"))
    del show["venue"][0]["address"]; show["venue"][0]["bind"] = f"0.0.0.0:{BASE+500}"
    return show
network("add", 1)
with Show(on(1)) as s:
    s.bring_up(); show = on(1); show["venue"][0]["cameras"].append("cam4")
    if not CONTROL: s.apply(show)
    s.end(by=signal.SIGTERM); network("del", 1); network("add", 2)
    for n in s.roles: s.write(on(2), s.home(n))
    s.start()
    if not wait_for(s.is_on_air, 20): give_up("not on air on the edited copies")
    s.end(by=signal.SIGTERM); s.upgrade(NEW); s.start()
    up = wait_for(s.is_on_air, 25)
    expect("on air after the upgrade", sorted({a[:2] for a in s.alarms()}), up)
finish()
