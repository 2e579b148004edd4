"""q's routers are switched off, and `apply --force` removes q. A later file removes those routers.

Nobody has copied q's log, so docs/as-run.md keeps its time in doubt. The export is in doubt between the two files, and
then passes for whole without q's cuts. --control switches the routers off after q has gone."""
import signal
import time

from record_rig import CONTROL, expect, finish, routers, say
from tools_rig import Tools, production

A, B = routers("a"), routers("b")
show = {"nodes": ["v", "a/receiver", "a/desk", *A, *B], "productions": [production("p", A), production("q", B)],
        "top": {"catalogue": {"routers": A}}}
with Tools(show) as plant:
    plant.found(*show["nodes"]), plant.cut("q/o", "v/cam2"), plant.cut("q/o", "v/cam3"), time.sleep(5)
    if not CONTROL:
        plant.end(*B, by=signal.SIGTERM)
    show["productions"].pop(), plant.must_change("--force"), time.sleep(15)
    say("the export exits with", plant.export()[0], plant.metric("as_run_copying"))
    show["nodes"] = show["nodes"][:-3]
    plant.must_change(), time.sleep(5)
    status, rows = plant.export()
    cuts = sum(row["output"] == "q/o" for row in rows)
    expect("q's two cuts, or exit status 2", f"{cuts} cuts, and {status}", status == 2 or cuts >= 2)
finish()
