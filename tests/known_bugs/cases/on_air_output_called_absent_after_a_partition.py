"""OFF AIR means that viewers get nothing. A desk that cannot tell says NO REPORT.

Three desks in another hub, 60 ms away, are cut off for 17 s. The output is on air throughout, and its receiver is well.
When the link is back, none may call it `absent` for want of an answer. With --control they are cut off for 3 s.
"""
import collections
import time

from links_rig import CONTROL, Show, Stalls, verdict

DESKS = ["k/d1", "k/d2", "k/d3"]
NODES = {"v": "venue", "h/r1": "router", "h/r2": "router", "h/r3": "router", "h/receiver": "receiver", **dict.fromkeys(DESKS, "desk")}
with Show(NODES, delays_ms=[60, 70]) as show:
    show.prepare(f'name = "t"\n[video]\nmbps = 0.3\n[network]\npaths = 2\ndelay_ms = 70\n'
                 f'[[venue]]\nname = "v"\ncameras = 2\n{show.keys("v")}{show.hub("h")}{show.hub("k")}'
                 '[[production]]\nname = "p"\nhub = "h"\nsurvive = "router"\ndelay_ms = 300\noutputs = 1\nwindow_ms = 40\n')
    show.start()
    show.wait_on_air("h/receiver")

    def absences(seconds):
        found, end = collections.defaultdict(list), time.monotonic() + seconds
        while time.monotonic() < end:
            for desk in DESKS:
                air = show.api(desk, "/v1/outputs")["outputs"][0]["air"] or {}
                if air.get("state") == "absent" and "does not answer" in air["cause"]:
                    found[desk].append(time.monotonic())
            time.sleep(0.03)
        return {desk: round(times[-1] - times[0], 2) for desk, times in found.items()}
    absences(2)
    stalls, wrong = Stalls(), []
    for n in range(3):
        show.rules(dict(src=["k"], loss=1), dict(dst=["k"], loss=1))
        absences((3 if CONTROL else 17) + 0.37 * n)
        show.rules()
        stalls.take_ms()
        before, found = show.frames("h/receiver"), absences(3)
        print(f"called absent, and for how long: {found}; handed on {dict(show.frames('h/receiver') - before)}; longest stall {(stall := stalls.take_ms())} ms")
        wrong += list(found) if stall < 200 else []
    verdict(not wrong, "no desk calls it absent", f"{len(wrong)} of 9 did")
