"""A production moves to three new machines. The old ones are still in the show file, but are off.

It breaks as-run.md ("moved to other routers"): the export is refused, and `as_run_copying` is not 0. With --control the old ones run.
"""
import time

from moves_rig import A, ALL, B, export, run_on, text
from operator_rig import CONTROL, Plant, say
from rig import expect, finish

with Plant(text(A, listed=A)) as show:
    run_on(show, A, A, listed=A)
    show.take("p/out1", "v/cam2")
    time.sleep(6)
    run_on(show, B, ALL if CONTROL else B)
    time.sleep(10)
    say("as_run_copying:", [m["value"] for node in show.api("/v1/status?metric=as_run_copying")["nodes"] for m in node.get("metrics", [])])
    expect("v/cam2, or a refusal", got := export(show), isinstance(got, str) or "v/cam2" in got)
finish()
