"""A desk is removed, and stops. Its machine boots when no router answers, and it runs on its old copy of the file.

Right: it waits. A later file adds it again, and it then comes back with that same old copy. On a new disk, and removed
once more, it stops. --control leaves out the boot without routers, and the new disk."""
import os
import shutil
import signal
import time

from apply_rig import API, CONTROL, Show, expect, finish, give_up, place, plain_show, wait_for

DESK, ROUTERS = "h/desk2", ["h/r1", "h/r2", "h/r3"]
show = plain_show()
show["hub"][0]["desk"].append(place(9, listen=f"127.0.0.1:{API + 1}"))


def apply():
    s.write(show), s.must("apply", "show.toml", quiet=True)


def has_stopped():
    return wait_for(lambda: s.nodes[DESK].poll() == 2, 15)


def remove():
    table = show["hub"][0]["desk"].pop()
    apply()
    return table if has_stopped() else give_up("it did not hear of its removal")


def signal_routers(number):
    for router in ROUTERS:
        s.nodes[router].send_signal(number)


with Show(show) as s:
    s.bring_up()
    show["hub"][0]["desk"].append(remove()), apply()
    if not CONTROL:
        signal_routers(signal.SIGSTOP), s.nodes["h/desk"].send_signal(signal.SIGSTOP)
    s.start(DESK)
    if not CONTROL:
        time.sleep(4)
        state = s.nodes[DESK].poll(), s.log(DESK).count("has started")
        expect("it waits, and has not started again", state, state == (None, 1))
        signal_routers(signal.SIGCONT), s.nodes["h/desk"].send_signal(signal.SIGCONT)
    is_back = wait_for(lambda: s.versions().get(DESK) == 3 and s.is_on_air(), 30)
    expect("it comes back", s.versions(), is_back)
    if is_back and not CONTROL:
        s.put("show.toml", s.get("show.toml"), s.home(DESK))
        remove(), shutil.rmtree(os.path.join(s.home(DESK), "stores")), s.start(DESK)
        expect("on a new disk it stops, with status 2", is_down := has_stopped(), is_down)
finish()
