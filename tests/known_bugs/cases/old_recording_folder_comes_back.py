"""`apply` moves a recording's folder; no machine's copy is ever edited by hand. The old folder comes back:
 upgrade  the move was made under b50d400b, and the show is then upgraded
 refresh  the file in force was copied to the machine between two moves, and the receiver restarts
 readd    the recording is removed in one version and added, with the new folder, in the next
 join     the receiver was off during the move, and runs `join` before it starts
--control leaves that trigger out."""
import glob, apply_rig
import os
import signal
import sys
import time

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, place, plain_show, wait_for, with_real_output
mode = sys.argv[1]; NEW = apply_rig.BINARY
if mode == "upgrade" and not CONTROL: apply_rig.BINARY = os.environ.get("RELEASE_b50d400b") or apply_rig.give_up("RELEASE_b50d400b must name the program of 4.0.0")
show = with_real_output(plain_show(outputs=1)); show["stills"] = ["bars"]
rec = {"sources": ["real"], "folder": "day1", "port": BASE + 90, "keep_free_gb": 0.1}
show["production"][0]["record"] = [rec]; R = "h/receiver"
with Show(show) as s:
    def sizes(): return {f: os.path.getsize(f) for f in glob.glob(s.home(R) + "/day*/p/real/*")}
    def growing():
        a = sizes(); time.sleep(3)
        return sorted({f.split("/")[-4] for f, n in sizes().items() if n != a.get(f)})
    def move(to):
        rec["folder"] = to
        if s.apply(show)[0]: give_up("apply")
        time.sleep(3)
    s.bring_up(); s.take("p/real", "still/bars")
    if wait_for(growing, 15) != ["day1"]: give_up("nothing recorded")
    if mode == "refresh":
        move("day2")
        if not CONTROL: s.put("show.toml", s.in_force(), s.home(R))
    if mode == "readd" and not CONTROL:
        del show["production"][0]["record"]; move("x"); show["production"][0]["record"] = [rec]
    if mode == "join": s.end(R, by=signal.SIGTERM)
    move("day3")
    if mode == "join":
        if not CONTROL: s.must("join", place(1)["address"], "secrets/h/receiver.bundle", "--show", "show.toml", folder=s.home(R))
        s.start(R)
    if mode in ("upgrade", "refresh"):
        if wait_for(growing, 15) != ["day3"]: give_up("it did not move")
        who = [R] if mode == "refresh" else []
        s.end(*who, by=signal.SIGTERM); s.upgrade(NEW); s.start(*who)
    wait_for(s.is_on_air, 20); time.sleep(3)
    now = wait_for(growing, 15)
    expect("it records in day3", (now, [a for a in s.alarms() if a[0].startswith("show")]), now == ["day3"])
finish()
