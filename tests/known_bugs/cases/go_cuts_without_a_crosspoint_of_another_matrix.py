"""A go whose group was given a crosspoint of another matrix cuts the rest, and says `00`.

One bad crosspoint should cut nothing. With --control it is on matrix 0, at a destination that does not exist.
"""
from control_rig import CONTROL, Cluster, DeskPanel, swp08, text_of
from rig import expect, finish

with Cluster(text_of([{"name": "p", "outputs": 2, "carry": "all"}], desk=swp08())) as show:
    panel = DeskPanel()
    panel.say(0x78, 0, 0, 0, 3, 7, seconds=0.2)
    panel.say(0x78, *((0, 0, 9) if CONTROL else (0x10, 0, 1)), 3, 7, seconds=0.2)
    said = panel.say(0x79, 0, 7, seconds=1.5)
    program = show.outputs()["p/out1"]["program"]
    expect("nothing is cut, and the go is answered 7b 02", f"{said}; p/out1 has {program}", program == ["v/cam1"] and "7b 02 07" in said)
finish()
