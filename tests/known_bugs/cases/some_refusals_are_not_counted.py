"""Docs/api.md says that each refusal at a limit is counted in `framelock_desk_refusals_total`. Two are not.

They are a WebSocket message of over 256 KiB, and a 33rd page. With --control they are a body and headers that are too long.
"""
import time

from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish, wait_for

with Cluster(text_of([{"name": "p", "outputs": 1}])) as show:
    def count():
        time.sleep(0.5)
        nodes = show.api("/v1/status?metric=desk_refusals_total")["nodes"]
        return sum(metric["value"] for node in nodes if node["name"] == "h/desk" for metric in node["metrics"])

    def long_message():
        link = show.socket()
        link.send(b" " * (256 * 1024 + 1))
        return wait_for(lambda: link.closed, 3)

    for what, refuse in ([("a long body", lambda: show.call("/v1/takes", " " * (256 * 1024 + 1))[0]),
                          ("long headers", lambda: show.call("/v1/clock?" + "a" * 17000)[0])] if CONTROL else
                         [("a long message", long_message),
                          ("33 pages", lambda: show.call("/v1/page-edits", {"pages": {str(n): ["v/cam1"] for n in range(33)}})[0])]):
        before, answer, after = count(), refuse(), count()
        expect(f"{what} is counted", f"refused with {answer}; the count went from {before} to {after}", after > before)
finish()
