"""A desk's copy is missing at the upgrade from b50d400b. `apply --restart` then adds SW-P-08. --control has no upgrade."""
import apply_rig
import os
import signal
import socket
import time

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, plain_show, wait_for
NEW = apply_rig.BINARY
if not CONTROL: apply_rig.BINARY = os.environ.get("RELEASE_b50d400b") or apply_rig.give_up("RELEASE_b50d400b must name the program of 4.0.0")
show = plain_show()
with Show(show) as s:
    s.bring_up(); s.end(by=signal.SIGTERM); os.remove(s.home("h/desk") + "/show.toml"); s.upgrade(NEW); s.start()
    if not wait_for(s.is_on_air, 20): give_up("not on air")
    time.sleep(2); show["hub"][0]["desk"][0]["swp08"] = {"listen": f"127.0.0.1:{BASE+65}", "accept": ["127.0.0.1"]}
    if s.apply(show, "--restart")[0]: give_up("apply")
    ok = wait_for(lambda: socket.socket().connect_ex(("127.0.0.1", BASE + 65)) == 0, 10)
    expect("panels can connect", (ok, s.alarms()), ok)
finish()
