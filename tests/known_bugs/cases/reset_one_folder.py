"""One folder. The next show has one router fewer. --control keeps it."""
import signal
import time

from apply_rig import CONTROL, Show, expect, finish, hub, plain_show, wait_for
show = plain_show(); show["hub"] = [hub(routers=4)]
with Show(show, apart=False) as s:
    s.bring_up(up=True); s.take("p/out1", "v/cam2"); time.sleep(2); s.end(by=signal.SIGTERM)
    if not CONTROL: show["hub"][0]["router"].pop()
    s.write(show); print(s.must("apply", "--new", "--yes", "show.toml"))
    r = s.run("reset", "show.toml"); expect("reset works", r[0], r[0] == 0)
    s.nodes["up"] = s.spawn(["up", "show.toml"], "up.log", s.folder)
    up = wait_for(s.is_on_air, 20); expect("on air", s.alarms(), up); time.sleep(3); print(s.run("as-run"))
finish()
