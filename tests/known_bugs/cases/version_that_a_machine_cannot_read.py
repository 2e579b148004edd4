"""A file may be sound in the engineers' folder, and not in a node's. No such version may end a node.

Two recorders have the folders "rec" and a full path, which are one folder only where the hub's nodes run.
Right: the routers refuse the file. If their folder moves so that a saved version cannot be read, an order replaces it.
"""
import os
import signal

from apply_rig import BASE, Show, expect, finish, plain_show, wait_for, with_real_output

show = with_real_output(plain_show())
with Show(show, apart=False) as s:
    def apply_with(folders, *more):
        show["production"][0]["record"] = [{"sources": ["real"], "folder": folder, "port": BASE + 90 + 4 * number}
                                           for number, folder in enumerate(folders)]
        return s.apply(show, *more, folder=engineers)

    s.bring_up()
    s.take("p/out1", "v/cam3")
    engineers, moved = s.second_folder(), os.path.join(s.root, "moved")
    status, said = apply_with(["rec", os.path.join(s.folder, "rec")])
    expect("the routers refuse it", said, status == 1 and "cannot read it" in said)

    status, said = apply_with(["rec", os.path.join(moved, "rec")])
    expect("one that they can read is applied", said, status == 0)
    s.end(by=signal.SIGTERM)
    os.rename(s.folder, moved + ".new")
    if os.path.exists(moved):
        os.rename(moved, moved + ".old")
    os.rename(moved + ".new", moved)
    s.folder = moved
    s.start()
    is_told = wait_for(lambda: any("cannot read version" in text for _, _, text in s.alarms()), 20)
    expect("an alarm names the version", s.alarms(), is_told)
    apply_with(["rec"], "--force", "--start-catalogue")
    is_back = wait_for(s.is_on_air, 30) and s.outputs()["p/out1"]["program"] == ["v/cam3"]
    expect("the show is back, with its cut", s.alarms(), is_back)
finish()
