"""One apply removes production q, and the next, at once, its routers. The catalogue has yet to copy q's log.
Right: the export has q's cuts or says that it is incomplete. --control waits 5 s between the two."""
import time

from apply_rig import API, CONTROL, Show, expect, finish, give_up, hub, plain_show
show = plain_show(outputs=1); g = hub("g", 10, api=API+1); del g["desk"]; show["hub"].append(g)
show["production"][0]["hub"] = "h"; show["catalogue"] = {"routers": ["h/r1", "h/r2", "h/r3"]}
show["production"].append({"name": "q", "hub": "g", "delay_ms": 200, "outputs": ["o"]})
with Show(show) as s:
    s.bring_up(); s.take("q/o", "v/cam2"); s.take("q/o", "v/cam3"); time.sleep(3)
    show["production"].pop()
    if s.apply(show, "--force", quiet=True)[0]: give_up("apply")
    time.sleep(5 * CONTROL); show["hub"].pop()
    if s.apply(show)[0]: give_up("apply")
    time.sleep(8); r = s.run("as-run")
    expect("q's cuts, or exit 2", r, r[0] == 2 or r[1].count('"q/o"') >= 2)
finish()
