"""A source is black when 98% of its picture is under a tenth of white.

A raw camera is `full-range`, so its black is 0. It shows a dim, moving scene in which every pixel is at 11% or 14% of white
(28 and 36 of 255). The watch reads those as narrow-range values, calls it black, and takes it off air.

With --control the camera is narrow-range, and shows the same scene (40 and 47, of 16 to 235).
"""
import time

from essence_rig import (CONTROL, INPUTS, RAW, Monitors, Show, Source, Sources, conclude, plain_show, runs, tai, venue)

camera, monitors = Source("cam", "raw", 1, INPUTS, ["v"]), Monitors()
FORMAT = RAW if CONTROL else RAW + " full-range"
KEYS = plain_show([venue("v", [{"name": "cam", "rtp": camera.rtp, "format": FORMAT, "watch": {"frozen_ms": 0, "fallback": True}}])],
                  [{"name": "out", "format": FORMAT, "initial": "v/cam", "fallback": "bars", "rtp": {"to": monitors.to("out")}}])

with Sources([camera]) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    monitors.wait_on_air("out", raw=True)
    sources.set("cam", look=(40, 47, True) if CONTROL else (28, 36, True))
    start = tai()
    time.sleep(10)
    print(runs({each.frame: "repeat" if each.repeat else "camera" if each.tag else "bars" for each in monitors.raw_pictures("out", start)}))
    told = [alarm["text"] for alarm in show.alarms() if alarm["kind"] == "source_black"]
    program = show.output("p/out")["program"]
    conclude(not told and program == ["v/cam"], f"the output is on {program[0]}; {told or 'nothing is called black'}")
