"""Operators whose tokens are added, withdrawn and expire while the faults go on, and who keep trying them."""

import itertools
import math
import random
from functools import partial

from cluster import GOOD_SHOW, Cluster
from operators import Gallery, Operator
from record import Exchange, Guest, now
from show import DESKS

STAY_S = 5
TRY_GAP_S = 0.25
DAY_S = 86400


class Doorman:
    def __init__(self, cluster: Cluster, gallery: Gallery) -> None:
        self._cluster = cluster
        self._gallery = gallery
        self.guests: list[Guest] = []

    def admit_guests(self) -> None:
        draw = random.Random(f"{self._gallery.show.seed}/guests")
        for number in itertools.count():
            name, desk, expires = f"guest{number}", draw.choice(DESKS), number % 3 == 1
            days = [f"--days={STAY_S / DAY_S:.9f}"] if expires else []
            asked, stay_s = now(), STAY_S if expires else math.inf
            self._gallery.tokens[name] = self._token(desk, "add", name, "--production=*", *days)
            self.guests.append(guest := Guest(name, desk, now(), asked + stay_s, now() + stay_s, expires))
            if self._gallery.closing.wait(STAY_S):
                break
            if not expires:
                guest.ending = now()
                self._token(desk, "withdraw", name)
                guest.ended = now()

    def try_tokens(self) -> None:
        """Mostly those of the last two guests. Each try has a thread, so that a desk that is out holds up no other."""
        draw = random.Random(f"{self._gallery.show.seed}/tries")
        for number in itertools.count():
            if self._gallery.closing.wait(TRY_GAP_S):
                break
            if self.guests:
                name = draw.choice(self.guests[-draw.choice([2, 2, 1000]):]).name
                self._gallery.spawn(partial(self._try, name, draw.choice(DESKS), f"try{number}"))

    def _token(self, desk: str, *words: str) -> str:
        return self._cluster.command("token", *words, f"--show={GOOD_SHOW}", at=desk)

    def _try(self, name: str, desk: str, sender: str) -> None:
        """Either status may be right, so the checks of tokens judge it."""
        operator = Operator(self._gallery, name, sender)
        take, sent = operator.press(changes=operator.changes()), now()
        status, answer = self._gallery.call(name, desk, "takes", take)
        self._gallery.exchanges.append(Exchange(name, desk, "takes", take, sent, now(), status, answer,
                                                401 if status == 401 else 200))
