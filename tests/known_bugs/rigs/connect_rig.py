"""Two-legged cameras and small helpers."""
import threading
import time

from rig import give_up, raw_payloads
from sound_rig import Sender
from feeds_rig import apply


class TwoLegged(Sender):
    """A small raw camera. Its first packet leaves `lag` after the capture, and the rest over `scan` seconds."""

    def __init__(self, legs, tag=1, lag=0.002, scan=0.0, fps=50, payloads=raw_payloads):
        super().__init__(legs, 0x1000 + tag)
        self.tag, self.lag, self.scan, self.fps, self.payloads, self.next = tag, lag, scan, fps, payloads, None

    def make(self, now):
        self.next = self.next or int(now * self.fps) + 2
        while (instant := self.next / self.fps + self.lag) <= now:
            payloads = self.payloads(self.tag, self.next & 0xFFFFFF)
            for n, payload in enumerate(payloads, 1):
                yield (instant + self.scan * n / len(payloads),
                       self.packet(payload, int(self.next * 90000 / self.fps), n == len(payloads), 96))
            self.next += 1


def total(show, name, **labels):
    return sum(each["value"] for node in show.api("/v1/status?metric=" + name)["nodes"] for each in node["metrics"]
               if each["name"] == name and labels.items() <= each["labels"].items())


def applied(show, text, *more):
    status, said = apply(show, text, *more)
    return give_up(said) if status else said


class Stalls(threading.Thread):
    """The longest that this process has been held up, in ms, since the last call of `worst`."""

    def __init__(self):
        super().__init__(daemon=True)
        self.longest = 0
        self.start()

    def run(self):
        while True:
            before = time.monotonic()
            time.sleep(0.002)
            self.longest = max(self.longest, time.monotonic() - before - 0.002)

    def worst(self):
        longest, self.longest = self.longest, 0
        return round(1000 * longest)
