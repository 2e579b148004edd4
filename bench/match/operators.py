"""A hub's operators, who cut through its desk as a drill's do, and record every take's last answer."""

import http.client
import itertools
import json
import random
import threading
import time
from collections.abc import Iterator

from record import Clock, Json, Record
from shape import CAMERAS, CHOICES, DESK_PORT, HUBS, LAYOUT, OUTPUTS, frame_at

BURST_EVERY_S = 300
BURST_TAKES = 3  # of each operator, one straight after another
ZIPF = 1.1
PREVIEW_SHARE = 0.5
REMOTE_SHARE = 0.2
EXACT_SHARE = 0.1
SALVO_SHARE = 0.05
PATIENCE_MS = 15000
RETRY_FOR_S = 25  # An answer is remembered for 30.


class Operator:
    def __init__(self, seed: int, hub: str, seat: int, token: str, clock: Clock, record: Record) -> None:
        self._hub = hub
        self._sender = f"{hub}-{seat}"
        self._token = token
        self._clock = clock
        self._record = record
        self._dice = random.Random(f"{seed}/{self._sender}")
        self._sequence = itertools.count(1)
        favourites = random.Random(f"{seed}/favourites")
        self._cameras = favourites.sample(CAMERAS, len(CAMERAS))
        self._choices = {name: set(cameras) for name, cameras in CHOICES.items()}
        self._outputs = favourites.sample(list(OUTPUTS), len(OUTPUTS))

    def work(self, start_s: float, end_s: float) -> None:
        bursts = range(int(start_s) + BURST_EVERY_S // 2, int(end_s), BURST_EVERY_S) if LAYOUT.is_restless else []
        for due in sorted([*self._usual_presses(start_s, end_s), *list(bursts) * BURST_TAKES]):
            self._clock.sleep_until(due)
            take: Json = {"changes": self._changes()}
            if due not in bursts and self._dice.random() < PREVIEW_SHARE:
                self._insist("previews", take)
                time.sleep(1)
            pressed = self._clock.now()
            if self._dice.random() < EXACT_SHARE:
                delay_s = OUTPUTS[next(iter(take["changes"]))].delay_s
                take["frame"] = frame_at(pressed + self._dice.uniform(-0.1, 1) - delay_s)
            else:
                take["patience_ms"] = PATIENCE_MS
            answer = self._insist("takes", take)
            self._record.add(pressed=round(pressed, 3), changes=take["changes"], exact=take.get("frame"),
                             result=answer.get("result", "unknown"), frame=answer.get("frame"),
                             answered_ms=round((self._clock.now() - pressed) * 1000))

    def _usual_presses(self, due: float, end_s: float) -> Iterator[float]:
        while (due := due + self._dice.expovariate(LAYOUT.takes_a_minute / 60 / LAYOUT.operators)) < end_s:
            yield due

    def _favourite(self, ranked: list[str]) -> str:
        return self._dice.choices(ranked, [rank**-ZIPF for rank in range(1, len(ranked) + 1)])[0]

    def _changes(self) -> Json:
        remote = self._dice.random() < REMOTE_SHARE
        outputs = [self._favourite([output for output in self._outputs
                                    if (OUTPUTS[output].deliver[0] != self._hub) == remote])]
        production = OUTPUTS[outputs[0]]
        if self._dice.random() < SALVO_SHARE:
            outputs = self._dice.sample(production.output_names, min(production.outputs, self._dice.randint(2, 4)))
        cameras = [camera for camera in self._cameras if camera in self._choices[production.name]]
        return {output: [self._favourite(cameras) for _ in range(production.layers)] for output in outputs}

    def _insist(self, route: str, command: Json) -> Json:
        pressed = self._clock.now()
        body = {**command, "sender": self._sender, "sequence": next(self._sequence), "pressed_frame": frame_at(pressed)}
        while (answer := self._post(route, body)).get("result") not in ("ack", "refused"):
            if self._clock.now() > pressed + RETRY_FOR_S:
                break
            time.sleep(0.1)
        return answer

    def _post(self, route: str, body: Json) -> Json:
        connection = http.client.HTTPConnection("127.0.0.1", DESK_PORT, timeout=10)
        try:
            connection.request("POST", f"/v1/{route}", json.dumps(body), {"Authorization": f"Bearer {self._token}"})
            return dict(json.loads(connection.getresponse().read()))
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()


def run_operators(seed: int, hub: str, token: str, span: tuple[float, float], clock: Clock, record: Record) -> None:
    threads = [threading.Thread(target=Operator(seed, hub, seat, token, clock, record).work, args=span)
               for seat in range(LAYOUT.operators // len(HUBS))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
