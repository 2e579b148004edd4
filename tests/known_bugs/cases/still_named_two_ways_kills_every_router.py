"""A file that `check` passes ends every router with status 2, and they never start again.

The show lists `stills = ["slate.png"]`. The engineer adds the same picture as a fallback, by its full path. In his folder
those are one file. In a node's folder they are two files of one name, so the node cannot read the version that it has
just saved. Right: the file is refused, or the show runs on. --control names the fallback "slate.png".
"""
import os
import time

from apply_rig import CONTROL, Show, expect, finish, plain_show, png, wait_for

show = plain_show()
show["stills"] = ["slate.png"]
with Show(show, files={"slate.png": png(255, 0, 0)}) as s:
    def ended():
        return {name: node.poll() for name, node in s.nodes.items() if node.poll() is not None}

    s.bring_up()
    show["production"][0]["fallback"] = ["slate.png" if CONTROL else os.path.join(s.folder, "slate.png")]
    s.write(show)
    print("`framelock check` exits with", s.run("check", "show.toml")[0])
    s.apply(show)
    time.sleep(3)
    expect("no node ends", f"exit statuses {ended()}; {s.log('h/r1').splitlines()[-1]}", not ended())
    s.end()
    s.start()
    is_up = wait_for(s.is_on_air, 12)
    expect("the show is on air after every node is started again", f"exit statuses {ended()}", is_up and not ended())
finish()
