"""docs/deploying.md ("A start also applies the file ... if every router was stopped"): one router's restart applies it.

The show runs from the folder that has its key, with a process for each node. The engineer drafts an edit that removes
p/out2, and only tries it with --dry-run. One router is then stopped and started, as for an upgrade on air.
Right: version 1 stays, and p/out2 with it. --control leaves the router alone.
"""
import signal

from apply_rig import CONTROL, Show, expect, finish, plain_show, wait_for

show = plain_show()
with Show(show, apart=False) as s:
    s.bring_up()
    s.take("p/out2", "v/cam3")
    show["production"][0]["outputs"].remove("out2")
    s.apply(show, "--dry-run")
    if not CONTROL:
        s.end("h/r2", by=signal.SIGTERM)
        s.start("h/r2")
    wait_for(lambda: list(s.outputs()) == ["p/out1"], 10)
    expect("p/out2 is still on air", f"outputs {list(s.outputs())}; {s.run('show')[1].splitlines()[-1]}",
           "p/out2" in s.outputs())
finish()
