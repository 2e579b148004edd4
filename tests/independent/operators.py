"""People at the desks. Every try of every command goes into the record."""

import http.client
import itertools
import json
import random
import threading
from collections.abc import Callable
from contextlib import closing
from functools import partial

import websocket_client
from record import FPS, Exchange, Json, frame_now, now, parent, timecode
from show import CAMERAS, CASCADES, COLD_CAMERAS, DESK_PORT, DESKS, DOWNSTREAM, FOLLOWS, INITIAL, SOUNDS, Show

LOCKED_OUTPUT = "home/clean"
PANEL_OUTPUTS = ["world/split", "home/main"]  # Each is previewed by one operator, who so knows what stands there.
# The record keeps what each of these words stands for, and the desk is not told.
STANDS_FOR = {"salvo": {"changes", "sound"}, "preview": {"changes", "sound"}, "timecode": {"frame", "booking"}}
PATIENCE_OVER_S = 1.5
WARM_SOUNDS = [sound for sound in SOUNDS if sound.removesuffix("/sound") not in COLD_CAMERAS]
TRIES = 6
VOLLEY_TAKES = 6


def worded(body: Json) -> Json:
    untold = {key for word in STANDS_FOR.keys() & body for key in STANDS_FOR[word]}
    return {key: value for key, value in body.items() if key not in untold}


class Gallery:
    """What the operators share: the desks, the record and the order to go home."""

    def __init__(self, show: Show, tokens: dict[str, str]) -> None:
        self.show = show
        self.tokens = tokens
        self.exchanges: list[Exchange] = []
        self.closing = threading.Event()
        self._threads: list[threading.Thread] = []
        self._accidents: list[Exception] = []

    def spawn(self, work: Callable[[], object]) -> None:
        def watched() -> None:
            try:
                work()
            except Exception as accident:
                self._accidents.append(accident)

        thread = threading.Thread(target=watched, daemon=True)
        thread.start()
        self._threads.append(thread)

    def close(self) -> None:
        """A run in which an operator fell out has not checked all that it claims."""
        self.closing.set()
        for thread in self._threads:
            thread.join()
        if self._accidents:
            raise self._accidents[0]

    def connect(self, desk: str) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.show.host(desk), DESK_PORT, timeout=10)

    def call(self, operator: str, desk: str, route: str, body: Json | None = None) -> tuple[int, Json]:
        with closing(self.connect(desk)) as connection:
            return self.call_on(connection, operator, route, body)

    def call_on(self, connection: http.client.HTTPConnection, operator: str, route: str,
                body: Json | None = None) -> tuple[int, Json]:
        token = {"Authorization": f"Bearer {self.tokens[operator]}"} if operator in self.tokens else {}
        try:
            connection.request("POST" if body else "GET", f"/v1/{route}", body and json.dumps(body) or None, token)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            return 0, {}

    def send(self, operator: str, desk: str, route: str, body: Json, due_status: int = 200) -> Json:
        sent = now()
        status, answer = self.call(operator, desk, route, worded(body))
        self.exchanges.append(Exchange(operator, desk, route, body, sent, now(), status, answer, due_status))
        return answer

    def send_held(self, connection: http.client.HTTPConnection, desk: str, take: Json, dated: bool) -> None:
        """The record has the true press, whether or not the desk is told."""
        sent = now()
        body = {key: value for key, value in take.items() if dated or key != "pressed_frame"}
        with closing(connection):
            status, answer = self.call_on(connection, "anna", "takes", body)
        self.exchanges.append(Exchange("anna", desk, "takes", take, sent, now(), status, answer, held=True))

    def send_volley(self, operator: str, desk: str, commands: list[tuple[str, Json]]) -> None:
        sent = now()
        messages = [{**worded(body), "type": route.removesuffix("s"), "id": body["sequence"]}
                    for route, body in commands]
        replies = {reply["id"]: (now(), reply.get("status", 200), reply) for reply in websocket_client.ask(
            (self.show.host(desk), DESK_PORT), self.tokens[operator], messages)}
        self.exchanges += [Exchange(operator, desk, route, body, sent, *replies.get(body["sequence"], (now(), 0, {})),
                                    in_volley=True) for route, body in commands]


class Operator:
    def __init__(self, gallery: Gallery, name: str, sender: str) -> None:
        self._gallery = gallery
        self._show = gallery.show
        self._busy = [output for output in self._show.initial if not output.endswith(("/quiet", "/guarded"))]
        self._name = name
        self._sender = sender
        self._draw = random.Random(f"{gallery.show.seed}/{name}/{sender}")
        self._sequence = itertools.count(1)

    def work(self, step: Callable[["Operator"], object], mean_gap_s: float) -> None:
        while not self._gallery.closing.wait(self._draw.expovariate(1 / mean_gap_s)):
            step(self)

    def press(self, **fields: object) -> Json:
        return {**fields, "sender": self._sender, "sequence": next(self._sequence), "pressed_frame": frame_now()}

    def insist(self, route: str, body: Json) -> Json:
        """Tries one desk after another, until the answer is definite."""
        for desk in itertools.islice(itertools.cycle(self._draw.sample(DESKS, len(DESKS))), TRIES):
            answer = self._gallery.send(self._name, desk, route, body)
            if answer.get("result") in ("ack", "refused") or self._gallery.closing.wait(0.05):
                break
        return answer

    def changes(self, *outputs: str) -> Json:
        return {output: self._layers(output) for output in outputs or [self._draw.choice(self._busy)]}

    def _layers(self, output: str) -> list[str | None]:
        """Half the takes of a split screen leave one layer as it is."""
        count = len(INITIAL[output])
        sources = [*CASCADES, CAMERAS[0]] if output == DOWNSTREAM else CAMERAS
        kept = self._draw.randrange(2 * count) if count > 1 else None
        return [None if layer == kept else self._draw.choice(sources) for layer in range(count)]

    def anything(self) -> None:
        steps: list[Callable[[], None]] = [self.take, self.salvo, self.exact, self.ranged, self.previewed,
                                           self.twice_at_once, self.overtaken, self.reused_number, self.mistake,
                                           self.named_salvo, self.breakaway]
        self._draw.choices(steps, [5, 3, 4, 2, 2, 2, 1, 1, 1, 2, 2 if self._show.with_sound else 0])[0]()

    def take(self, patience_ms: int | None = None) -> None:
        patience = {"patience_ms": patience_ms} if patience_ms else {}
        self.insist("takes", self.press(changes=self.changes(), **patience))

    def salvo(self) -> None:
        production = self._draw.choice(self._show.productions)
        self.insist("takes", self.press(changes=self.changes(*(o for o in self._busy if parent(o) == production))))

    def named_salvo(self) -> None:
        self.insist("takes", self.press(**self._any_named_salvo()))

    def _any_named_salvo(self) -> Json:
        name, salvo = self._draw.choice(list(self._show.salvos.items()))
        return {"salvo": name, **salvo}

    def breakaway(self) -> None:
        """Half leave the picture as it is."""
        output = self._draw.choice([output for output in self._show.with_sound if output in self._busy])
        levels = self._draw.sample([self._draw.choice(WARM_SOUNDS), "follow", "follow", None], len(FOLLOWS))
        changes = self._draw.choice([self.changes(output), {output: [None]}])
        self.insist("takes", self.press(changes=changes, sound={output: levels}))

    def take_of_preview(self, output: str) -> None:
        """Half do not wait for the preview's answer. Each is retried once the preview has changed."""
        empty = {output: [None] * len(INITIAL[output])}
        what = {"changes": self.changes(output)}
        if output in self._show.with_sound:
            what["sound"] = {output: [None, self._draw.choice(WARM_SOUNDS)]}
        elif not self._settles("previews", self.press(changes={output: []})) \
                or not self._settles("takes", self.press(preview=[output], changes=empty), "refused"):
            return
        preview, take = self.press(**what), self.press(preview=[output], **what)
        if self._draw.random() < 0.5:
            self._gallery.send_volley(self._name, self._draw.choice(DESKS), [("previews", preview), ("takes", take)])
        if self._settles("previews", preview) and self._settles("takes", take):
            self._settles("previews", self.press(changes=self.changes(output)))
            self.insist("takes", take)

    def _settles(self, route: str, body: Json, result: str = "ack") -> bool:
        """If it does not, waits until no take can still land on a later preview."""
        if not (settled := self.insist(route, body).get("result") == result):
            self._gallery.closing.wait(PATIENCE_OVER_S)
        return settled

    def exact(self) -> None:
        # Even frames only, so that operators often want the same one.
        frame = (frame_now() + self._draw.randint(-25, 40)) // 2 * 2
        self.insist("takes", self.press(changes=self.changes(), frame=frame))

    def ranged(self) -> None:
        first = frame_now() + self._draw.randint(-25, 30)
        self.insist("takes", self.press(changes=self.changes(), not_before=first,
                                        not_after=first + self._draw.randint(1, 10)))

    def previewed(self) -> None:
        changes = self.changes(self._draw.choice([output for output in self._busy if output not in PANEL_OUTPUTS]))
        self.insist("previews", self.press(changes=changes))
        self._gallery.closing.wait(self._draw.uniform(0, 0.8))
        self.insist("takes", self.press(changes=changes))

    def twice_at_once(self) -> None:
        body = self.press(changes=self.changes())
        self._gallery.spawn(partial(self._gallery.send, self._name, self._draw.choice(DESKS), "takes", body))
        self.insist("takes", body)

    def overtaken(self) -> None:
        output = self._draw.choice(self._busy)
        earlier, later = (self.press(changes=self.changes(output), patience_ms=3000) for _ in range(2))
        self.insist("takes", later)
        self.insist("takes", earlier)

    def volley(self) -> None:
        output = self._draw.choice(self._busy)
        takes = [self.press(changes=self.changes(output), patience_ms=3000) for _ in range(VOLLEY_TAKES)]
        self._gallery.send_volley(self._name, self._draw.choice(DESKS), [("takes", take) for take in takes])
        for take in takes:
            self.insist("takes", take)

    def reused_number(self) -> None:
        body = self.press(changes=self.changes("world/main"))
        if self.insist("takes", body).get("result") == "ack":
            self.insist("takes", {**body, "changes": self.changes("world/split")})

    def mistake(self) -> None:
        good = self.changes("world/main")
        mistakes: list[tuple[str, int, Json]] = [
            ("nobody", 401, {"changes": good}),
            ("viewer", 403, {"changes": good}),
            ("homebody", 403, {"changes": good}),
            (self._name, 400, {"changes": good, "frmae": 1}),
            (self._name, 400, {"changes": {**good, "world/split": ["porto/cam1"]}}),
            (self._name, 400, {"changes": {**good, **self.changes("home/main")}}),
        ]
        name, status, fields = self._draw.choice(mistakes)
        self._gallery.send(name, self._draw.choice(DESKS), "takes", self.press(**fields), status)

    def booking(self) -> None:
        """Half are cancelled, some of those at the last moment. Half of each go by timecode, and some are salvos."""
        ahead_s = self._draw.uniform(0.6, 3)
        frame = frame_now() + int(ahead_s * FPS)
        what = self._any_named_salvo() if self._draw.random() < 0.2 else {"changes": self.changes()}
        output = next(iter(what["changes"]))
        when: Json = self._draw.choice([{}, {"timecode": timecode(frame)}])
        booked = self.insist("takes", self.press(**what, **when, frame=frame))
        if booked.get("result") == "ack" and self._draw.random() < 0.5:
            self._gallery.closing.wait(self._draw.uniform(0, ahead_s))
            which: Json = self._draw.choice([{"production": parent(output)},
                                             {"output": output, "timecode": timecode(frame)}])
            self.insist("cancels", self.press(**which, booking={key: booked[key] for key in ("sender", "sequence")}))

    def lock_for_a_while(self) -> None:
        self.insist("locks", self.press(output=LOCKED_OUTPUT, locked=True))
        self._gallery.closing.wait(self._draw.uniform(1, 4))
        while self.insist("locks", self.press(output=LOCKED_OUTPUT, locked=False)).get("result") != "ack":
            if self._gallery.closing.wait(0.1):
                break

    def echo(self) -> None:
        """Sends someone's command again, through any desk: a recent one, or one that may have been forgotten."""
        earlier = self._gallery.exchanges[-self._draw.choice([20, 200, 3000]):]
        # A guest's token may have ended, and a take of the preview may never have been sent with its preview.
        if earlier and (old := self._draw.choice(earlier)).due_status == 200 \
                and not old.operator.startswith("guest") and "preview" not in old.body:
            self._gallery.send(old.operator, self._draw.choice(DESKS), old.route, old.body)


def open_gallery(gallery: Gallery, panel_outputs: list[str]) -> None:
    posts: list[tuple[str, Callable[[Operator], object], float, int]] = [
        ("anna", Operator.anything, 0.5, 8), ("bob", Operator.booking, 0.7, 3), ("bob", Operator.echo, 0.3, 2),
        ("director", Operator.lock_for_a_while, 6, 1), ("bob", Operator.volley, 1, 1),
        *(("bob", partial(Operator.take_of_preview, output=output), 0.5, 1) for output in panel_outputs)]
    for post, (name, step, mean_gap_s, count) in enumerate(posts):
        for seat in range(count):
            gallery.spawn(partial(Operator(gallery, name, f"post{post}-{seat}").work, step, mean_gap_s))
