"""`apply` puts a still in force whose name `check` refuses, and that no command can take. --control has a plain name."""
from apply_rig import CONTROL, Show, expect, finish, plain_show, png

NAME = "score-clock.png" if CONTROL else "score+clock.png"
show = plain_show(outputs=1)
with Show(show, files={NAME: png(255, 0, 0)}) as s:
    s.bring_up()
    show["stills"] = [NAME]
    status, said = s.apply(show)
    expect("only a plain name is applied", said, status == 0 if CONTROL else status == 2 and "rename" in said)
finish()
