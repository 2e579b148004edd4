"""`up` gets SIGHUP for an edit that restarts a router, and then `framelock reload` twice at once, or SIGHUP and then `reload`.
SIGHUP is not queued, so the router keeps only the earlier number, and `up` throws its answer away. `reload` waits 60 s, and exits 2.
--control leaves out the second SIGHUP."""
import signal
import time

from apply_rig import CONTROL, Show, expect, finish, place, plain_show

show = plain_show()
with Show(show, apart=False) as s:
    s.bring_up(up=True)
    up = s.nodes["up"]
    show["hub"][0]["router"][0] = place(9)
    s.write(show), up.send_signal(signal.SIGHUP), time.sleep(0.5)
    if not CONTROL:
        up.send_signal(signal.SIGHUP)
    time.sleep(0.2)
    status, said = s.run("reload", str(up.pid), timeout=80, quiet=True)
    expect("it is answered", (status, said), status == 0)
finish()
