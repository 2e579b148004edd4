"""The documented move of a whole show to new addresses takes it off air for good.

docs/deploying.md: "if every address of a show has changed, edit each copy, start the nodes, and then apply the new
addresses". The show comes up on the edited copies. The engineer's file has the new addresses, and also drops an unused
camera. That is first proposed, in a version with the old addresses, and every node goes back to those.
Right: the show is on air afterwards, at the latest after a restart. --control drops no camera.
It makes a network namespace of its own, and so needs root, `unshare` and `ip`.
"""
import json
import os
import signal
import subprocess
import sys
import time

from apply_rig import API, CONTROL, Show, expect, finish, give_up, plain_show, wait_for

if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        give_up("no network namespace can be made")
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--inside"])


def network(verb, number):
    for host in range(10, 16):
        subprocess.run(["ip", "address", verb, f"10.{number}.0.{host}/32", "dev", "lo"], check=True)


def on_network(number):
    return json.loads(json.dumps(plain_show()).replace(f"127.0.0.1:{API}", "DESK").replace("127.0.0.", f"10.{number}.0.")
                      .replace("DESK", f"127.0.0.1:{API}"))


subprocess.run("ip link set lo up".split(), check=True)
network("add", 1)
with Show(on_network(1)) as s:
    s.bring_up()
    s.end(by=signal.SIGTERM)
    network("del", 1)
    network("add", 2)
    show = on_network(2)
    for name in s.roles:
        s.write(show, s.home(name))
    s.start()
    if not wait_for(s.is_on_air, 20):
        give_up("the show did not come up on the edited copies")
    time.sleep(2)
    if not CONTROL:
        show["venue"][0]["cameras"].remove("cam3")
    s.apply(show)
    s.apply(show, "--restart")
    time.sleep(5)
    is_up = wait_for(s.is_on_air, 12)
    expect("the show is on air", s.log("h/r1").splitlines()[-1], is_up)
    s.end(by=signal.SIGTERM)
    s.start()
    is_up = wait_for(s.is_on_air, 15)
    expect("and after every node has been restarted on its edited copy",
           [line for line in s.log("h/r1").splitlines() if "address" in line][-1:], is_up)
finish()
