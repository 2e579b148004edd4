"""`apply` exits 0 and the old picture stays on air.

A red slate.png is on air. First it is replaced by a blue one of 24 MiB, a 4K PNG saved without compression. Then the
file is pointed at second-half/slate.png, where the folder is really called second_half. `apply` names neither fault.
Right: each apply fails and names the file, or the blue picture airs. --control gives a small file, and the right path.
"""
from apply_rig import (CONTROL, Show, colour_on_air, expect, finish, give_up, plain_show, png, wait_for,
                       with_real_output)

show = with_real_output(plain_show(outputs=1))
show["stills"] = ["slate.png"]
with Show(show, files={"slate.png": png(255, 0, 0)}) as s:
    s.bring_up()
    s.take("p/real", "still/slate.png")
    if not wait_for(lambda: colour_on_air() == "red", 10):
        give_up("the red slate did not air")

    s.put("slate.png", png(0, 0, 255) if CONTROL else png(0, 0, 255, 3840, 2160, compress=False))
    status, said = s.apply(show)
    wait_for(lambda: colour_on_air() == "blue", 5)
    expect("a large picture is named as a fault, or airs", f"exit status {status}, and {colour_on_air()} on air",
           "slate.png" in said if status else colour_on_air() == "blue")

    s.put("slate.png", png(255, 0, 0))
    s.must("apply", "show.toml", quiet=True)
    if not wait_for(lambda: colour_on_air() == "red", 10):
        give_up("the red slate did not come back")
    s.put("second_half/slate.png", png(0, 0, 255))
    show["stills"] = ["second_half/slate.png" if CONTROL else "second-half/slate.png"]
    status, said = s.apply(show)
    wait_for(lambda: colour_on_air() == "blue", 5)
    expect("a new path that leads nowhere is named as a fault", f"exit status {status}, and {colour_on_air()} on air",
           "slate.png" in said if status else colour_on_air() == "blue")
finish()
