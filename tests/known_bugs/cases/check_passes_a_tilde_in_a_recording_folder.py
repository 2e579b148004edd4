"""`check` calls "~" in a path a mistake, since it is not expanded, but passes it in a recording's `folder`.

With --control it is in `stores`.
"""
from upkeep_rig import CONTROL, Plant, RTP, at, expect, finish, give_up, show_text

with Plant() as plant:
    plant.write("eng", "show.toml", show_text(
        top='stores = "~/stores"' if CONTROL else "",
        venue=f'[[venue.camera]]\nname = "main"\nformat = "jpeg 640x360"\nrtp = "{at(RTP)}"',
        production='[[production.output]]\nname = "program"\nformat = "jpeg 640x360"\n'
                   f'[[production.record]]\nsources = ["program"]\nfolder = "{"" if CONTROL else "~/"}recordings"\nport = {RTP + 4}'))
    done = plant.run("eng", "check", "show.toml")
    if done.status == 2:
        give_up(done.text)
    expect("a mistake", done.text.splitlines()[-1], "is not expanded" in done.text)
    finish()
