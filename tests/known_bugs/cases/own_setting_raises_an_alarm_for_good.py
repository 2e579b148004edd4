"""The documented edit of a machine's own setting raises `show_differs` for good, if the copy is stale.

docs/deploying.md: "edit that copy and restart the node ... Otherwise the copy may be stale". h/r1's copy is one version
old, and gains `metrics`. The setting is used. Right: no alarm, so that /health passes. --control has a copy that is up
to date.
"""
import copy
import signal
import time

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, plain_show

show = plain_show()
with Show(show) as s:
    s.bring_up()
    own = copy.deepcopy(show)
    show["venue"][0]["cameras"].append("cam4")
    if s.apply(show)[0]:
        give_up("a camera was not added")
    own = copy.deepcopy(show) if CONTROL else own
    own["hub"][0]["router"][0]["metrics"] = f"127.0.0.1:{BASE + 65}"
    s.write(own, s.home("h/r1"))
    s.end("h/r1", by=signal.SIGTERM)
    s.start("h/r1")
    time.sleep(8)
    status, health = s.call("/health", port=BASE + 65)
    if not status:
        give_up("the machine's own `metrics` is not served")
    differs = [alarm["text"] for alarm in health.get("alarms", []) if alarm["kind"] == "show_differs"]
    expect("no show_differs", f"/health answers {status}: {differs}", not differs)
finish()
