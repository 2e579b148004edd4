"""Routers start on disks with 5 MiB free. A new token must be saved.

--control leaves 30 MiB. It needs root.
"""
import signal
import time

from rig import expect, finish
from store_rig import CONTROL, Plant, leave_free, mount, plain_text, private_mounts, unmount
from twins_rig import HUB, ROUTERS

private_mounts()
with Plant(plain_text()) as show:
    try:
        for router in ROUTERS:
            mount(show.store(router), 100)
        show.up()
        show.cut("v/cam2")
        time.sleep(1)
        show.end("v", *HUB, by=signal.SIGTERM)
        for router in ROUTERS:
            leave_free(show.store(router), 30 if CONTROL else 5)
        show.up()
        show.cut("v/cam3")
        show.new_token("anna", "--production", "p")
        time.sleep(4)
        kinds = sorted({alarm["kind"] for alarm in show.api("/v1/status?metric=none")["alarms"]})
        expect("the token is saved", kinds, "tokens_unsaved" not in kinds)
    finally:
        for router in ROUTERS:
            unmount(show.store(router))
finish()
