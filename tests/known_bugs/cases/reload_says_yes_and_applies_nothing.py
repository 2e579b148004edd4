"""`framelock reload` exits 0 for a file that it has not applied.

A second engineer applies version 2 from another folder. Then, in the show's own folder:
1. The stale file is edited and reloaded. It must be refused, with status 1 or `show_refused`.
2. As the documents advise, the file is replaced by the one in force. The edit is made in that, and reloaded. It must be
   applied, or refused with status 1.
Both exit 0, raise no `show_refused`, and apply nothing. --control leaves out the second engineer.
"""
import copy

from apply_rig import CONTROL, Show, expect, finish, give_up, plain_show, wait_for


def reload_and_judge(what):
    status, _ = s.run("reload", str(s.nodes["h/r1"].pid))
    is_applied = bool(wait_for(lambda: "p/out3" in s.outputs(), 4))
    kinds = sorted({kind for kind, _, _ in s.alarms() if kind.startswith("show_")})
    expect(f"{what} is applied, or the reload fails", f"exit status {status}, applied: {is_applied}, alarms {kinds}",
           is_applied == (status == 0))


show = plain_show()
with Show(show, apart=False) as s:
    s.bring_up()
    newest = copy.deepcopy(show)
    if not CONTROL:
        newest["venue"][0]["cameras"].append("cam4")
        if s.apply(newest, folder=s.second_folder())[0]:
            give_up("the second engineer's file was not applied")
    show["production"][0]["outputs"].append("out3")
    s.write(show)
    reload_and_judge("an edit of the stale file")
    if not CONTROL:
        s.put("show.toml", s.in_force())
        newest["production"][0]["outputs"].append("out3")
        s.write(newest)
        reload_and_judge("an edit of the file in force")
finish()
