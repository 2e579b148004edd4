"""A router's restart silently undoes a later edit of a still.

The engineers' folder, with the key, has been copied to two routers' machines. At h/r1 slate.png is changed from red to
blue, and reloaded. h/r2 is then stopped and started, as for an upgrade. Right: the blue picture stays on air.
--control puts the blue picture in force with `apply`, from the same folder, in place of the reload.
"""
import shutil
import signal

from apply_rig import (CONTROL, Show, colour_on_air, expect, finish, give_up, plain_show, png, wait_for,
                       with_real_output)

show = with_real_output(plain_show(outputs=1))
show["stills"] = ["slate.png"]
with Show(show, files={"slate.png": png(255, 0, 0)}) as s:
    s.bring_up()
    for name in "h/r1", "h/r2":
        shutil.copytree(s.folder, s.home(name), dirs_exist_ok=True, ignore=shutil.ignore_patterns("stores"))
    s.take("p/real", "still/slate.png")
    if not wait_for(lambda: colour_on_air() == "red", 10):
        give_up("the red slate did not air")
    s.put("slate.png", png(0, 0, 255), s.home("h/r1"))
    s.run(*(("apply", "show.toml") if CONTROL else ("reload", str(s.nodes["h/r1"].pid))), folder=s.home("h/r1"))
    if not wait_for(lambda: colour_on_air() == "blue", 10):
        give_up("the blue slate did not air")
    s.end("h/r2", by=signal.SIGTERM)
    s.start("h/r2")
    wait_for(lambda: colour_on_air() == "red", 10)
    expect("blue stays on air", f"{colour_on_air()}; {s.run('show')[1].splitlines()[-1]}", colour_on_air() == "blue")
finish()
