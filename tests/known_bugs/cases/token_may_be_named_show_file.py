"""`show file` is the as-run log's name for the cuts that a forced file makes, and a token may have it too.

With --control the name is `fallback`.
"""
import time

from upkeep_rig import CONTROL, Plant, expect, finish, show_text

NAME = "fallback" if CONTROL else "show file"
with Plant() as plant:
    plant.found(show_text())
    if (added := plant.run("h/desk", "token", "add", NAME, "-p", "p")).status == 0:
        plant.take("p/out1", "v/cam4", added.out.strip())
    time.sleep(2.5)
    cuts = [cut for cut in plant.cuts()[1] if cut[3] == NAME]
    expect(f"no person's cut is logged as `{NAME}`", cuts, not cuts)
    finish()
