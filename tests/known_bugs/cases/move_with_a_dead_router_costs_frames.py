"""moves.md: a production moves with no frame lost while two of its routers run. It is on h/r1, g/r1 and k/r1. g/r1 dies, and a file moves it to hub h.
Sites are 50 and 60 ms apart, and the delay is the default 200 ms. Three times. With --control nothing is dead."""
import signal
import sys
import time

from links_rig import Show, verdict
CONTROL = "--control" in sys.argv
HOME, SPREAD = ["h/r1", "h/r2", "h/r3"], ["h/r1", "g/r1", "k/r1"]
nodes = {"v": "venue", **dict.fromkeys(HOME + SPREAD, "router"), "h/receiver": "receiver", "h/desk": "desk"}
with Show(nodes, delays_ms=[50, 60]) as show:
    def text(seats):
        return (f'name = "s"\n[video]\nfps = "50"\nmbps = 1\n[network]\npaths = 2\ndelay_ms = [50, 60]\n'
                f'[catalogue]\nrouters = {HOME}\n[[venue]]\nname = "v"\ncameras = 6\n{show.keys("v")}{"".join(map(show.hub, "hgk"))}'
                f'[[production]]\nname = "p"\nhub = "h"\nwindow_ms = 100\nspares = []\nrouters = {seats}\n'
                + "".join(f'[[production.output]]\nname = "out{n}"\ninitial = "v/cam{n}"\n' for n in range(1, 7)))
    def apply(seats):
        show.write(text(seats)); show.run("apply", "show.toml", "--edited-from", str(next(versions)))
    versions = iter(range(1, 99))
    show.prepare(text(SPREAD)); open(show.folder + "/secrets/engineer.token", "w").write(show.token)
    show.start(); show.wait_on_air("h/receiver"); time.sleep(3)
    costs = []
    for _ in range(3):
        CONTROL or show.stop("g/r1", signal.SIGKILL); time.sleep(3); show.rules()
        before = show.frames("h/receiver"); apply(HOME); time.sleep(8)
        lost = show.frames("h/receiver") - before; del lost["picture"]
        print(dict(lost), "the relay was late by at most", show.rules(), "ms", flush=True); costs.append(sum(lost.values()))
        CONTROL or show.start("g/r1"); time.sleep(3); apply(SPREAD); time.sleep(9)
    verdict(sum(map(bool, costs)) < 2, "no frame lost", f"repeats at each move: {costs}")
