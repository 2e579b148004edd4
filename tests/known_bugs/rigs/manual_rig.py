"""For cases that play the manual. Each machine has a folder of its own, and a copy of the file that is stale."""
import os
import shutil
import signal
import subprocess
import sys
import time

from seats_rig import BASE, BINARY, Air, Plant, expect, finish, give_up, ip, production, routers, say, show_text, wait_for

A, B, EDGE = routers("a"), routers("b"), ["v", "a/receiver", "a/desk"]
_plays = {}


def play(function):
    _plays[function.__name__] = function


def run_play():
    """The one that the first argument names."""
    _plays[sys.argv[1]]()
    finish()


class Show(Plant):
    """On air with a cut, a booking and a lock. The camera on air is not in the machines' copies."""

    def __init__(self, nodes=EDGE + A, nat=False, **more):
        self.names, self.nat = nodes, nat
        self.current = self.file(nodes, A, **more)
        super().__init__(self.file(nodes, A, cameras=2, **more))

    def file(self, nodes, seats, cameras=4, top=None, **more):
        return show_text(nodes, [production("p", seats, (0, 1), **more)], cameras, top, self.nat)

    def __enter__(self):
        super().__enter__()
        self.air = Air(5).__enter__()
        try:
            self.found(*self.names)
            self.apply(self.current)
            self.cut("p/out0", "v/cam3")
            self.cut("p/out0", "v/cam2", frame=self.call("/v1/clock")[1]["frame"] + 90000)
            if not wait_for(lambda: self.call("/v1/locks", {"output": "p/out1", "locked": True})[1].get("result") == "ack", 10):
                give_up("no lock")
            self.airs("v/cam3")
            self.before = self.state()
        except BaseException:
            self.__exit__()
            raise
        return self

    def state(self):
        return {name: (each["program"], each.get("locked_by"), [cut["frame"] for cut in each.get("bookings", [])])
                for name, each in self.outputs().items() if each["live"]}

    def require(self, what, test, seconds=25):
        holds = wait_for(test, seconds, 0.2)
        expect(what, "so" if holds else f"{self.air.showing()}, {self.state()}, {self.alarms()}", holds)
        if not holds:
            finish()

    def airs(self, camera):
        self.air.aired[0].clear()
        self.require(f"{camera} airs", lambda: self.air.showing() == camera)

    def is_back(self):
        self.airs("v/cam3")
        self.require("it has its cameras, bookings and locks", lambda: self.state() == self.before)

    def raises(self, kind):
        self.require(f"{kind} is raised", lambda: any(alarm[1] == kind for alarm in self.alarms()))

    def reads(self, node, metric, value):
        self.require(f"{metric} is {value} at {node}", lambda: [each[2] for each in self.metric(metric) if each[0] == node] == [value])

    def does(self, *words):
        status, said = self.run(*words)
        expect(f"`framelock {' '.join(words)}` succeeds", said, status == 0)
        if status:
            say(self.alarms())
            finish()
        return said

    def changes(self, text, *flags):
        self.current = text
        self.write(text)
        return self.does("apply", "show.toml", *flags)

    def grows(self):
        """It can still be changed and cut."""
        last = self.current[self.current.index('{ name = "cam3"'):].split("}")[0] + "}"
        port = last.split(":")[1].split('"')[0]
        self.changes(self.current.replace(last, last + ", " + last.replace("cam3", "cam4").replace(port, str(int(port) + 1))))
        self.cut("p/out0", "v/cam4")
        self.airs("v/cam4")

    def stop(self, *names):
        self.end(*names, by=signal.SIGTERM)

    def lose_disks(self, *names):
        """The machines keep only their copies of the file, and their secrets."""
        self.end(*names)
        for name in names:
            shutil.rmtree(os.path.join(self.home(name), "stores"))

    def back_up(self, name):
        self.stop(name)
        subprocess.run(["cp", "-a", self.store(name), os.path.join(self.folder, "backup")], check=True)
        self.start(name)
        time.sleep(1)
        self.reads(name, "schedule_votes", 1)

    def restore(self, name):
        shutil.rmtree(self.store(name), ignore_errors=True)
        os.makedirs(os.path.dirname(self.store(name)), exist_ok=True)
        subprocess.run(["cp", "-a", os.path.join(self.folder, "backup"), self.store(name)], check=True)

    def join(self, name, router):
        os.makedirs(self.home(name), exist_ok=True)
        subprocess.run([BINARY, "join", f"{ip(router)}:{BASE}", os.path.join(self.engineers, "secrets", name + ".bundle")],
                       cwd=self.home(name), check=True, timeout=30)
        self.start(name)

    def edit_copy(self, name, old, new):
        path = os.path.join(self.home(name), "show.toml")
        text = open(path).read().replace(old, new)
        with open(path, "w") as file:
            file.write(text)
