"""What goes wrong, one thing after another, each amid a burst of takes."""

import itertools
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from multiprocessing.connection import Connection

from cluster import Cluster
from operators import Gallery, Operator
from record import FPS, RESTART_S, AsRun, Fault, frame_now, now, sleep_until
from relay import Damage
from show import (CAMERAS, COLD_CAMERAS, DESKS, GUARDED, HUBS, INITIAL, NODES, PATHS, QUIET, RECEIVERS, ROLES,
                  ROUTERS, SLACK_MS, SPARE_OUTPUT, TWIN_GATEWAYS, TWIN_RECEIVERS, VENUES, nodes_at)

ALL_ROUTERS = [node for node in NODES if ROLES[node] == "router"]
REPLICAS = [*ROUTERS["home"], "paris/r1"]
IN_LONDON = ["home", "national"]
CALM_S = 5  # before the first fault, so that the record has somewhere to plant faults
BURST_TAKES = 40
BURST_S = 0.5
RECONNECT_S = 2  # from mending the network, to pictures
HICCUP_PAIRS = 3
HICCUP_S = 0.06
HICCUP_GAP_S = 0.4
SETTLE_S = 0.6
REPLACING_STEPS = 3
DESK_STOPPED_S = 1.5  # longer than a take's patience
LOG_COPIED_S = 35  # routers compare their logs about twice a minute


class Gremlin:
    def __init__(self, cluster: Cluster, gallery: Gallery, network: list[Connection], cameras: Connection) -> None:
        self._cluster = cluster
        self._gallery = gallery
        self._network = network
        self._cameras = cameras
        self._draw = random.Random(gallery.show.seed)
        self._serial = itertools.count()
        self._cold_cameras = {quiet: itertools.cycle([*COLD_CAMERAS, None]) for quiet in QUIET}
        self.faults: list[Fault] = []
        self.as_runs: list[AsRun] = []
        self.replacing_secret: list[dict[str, str]] = []

    def play(self, short: bool) -> None:
        self._wait_for_votes(ALL_ROUTERS)
        for router in ALL_ROUTERS:
            self._cluster.keep_old_disk(router)
        time.sleep(CALM_S)
        steps: list[Callable[[], None]] = [
            self.cut_path, partial(self.kill_router, "old"), partial(self.kill_hub, "london"), self.cut_venue,
            partial(self.power_cut, "empty"), self.kill_twins, self.hiccups]
        if not short:
            steps += [partial(self.kill_router, disk) for disk in ("kept", "empty", "damaged")]
            steps += [self.spoil_path, self.cut_link, self.pause_router, self.isolate_router, self.rolling_restart,
                      self.kill_desk_and_receiver, partial(self.kill_hub, self._draw.choice(HUBS[1:])),
                      self.isolate_hub, self.kill_venue, self.shake_venue, self.pause_two_routers,
                      self.kill_two_routers, partial(self.power_cut, "kept"), partial(self.power_cut, "old"),
                      self.pause_twins, self.isolate_twins, self.slow_router, self.lossy_router, self.stutter_router]
            steps += [partial(self.camera_off, camera)
                      for camera in (self._draw.choice(CAMERAS), self._draw.choice(INITIAL["world/guarded"]))]
        self._draw.shuffle(steps)
        if not short:
            # These lose no disk, so they pass the time until the logs have been copied.
            steps += [self.haunt_path, self.reload, self.stop_desk,
                      partial(self.sicken, [self._draw.choice(REPLICAS)], self._draw.choice(["lossy", "slow"])),
                      *(partial(self.sicken, self._one_of_each_pair(), how) for how in ("lossy", "slow"))]
        # The log must outlive one lost disk, so each export goes back to just after the last loss but one.
        log_starts = [frame_now() - FPS] * 2
        # Faults fall between the steps of replacing the secrets, and after them.
        replacing = random.Random(f"{self._gallery.show.seed}/secrets").sample(steps[:-1], REPLACING_STEPS)
        for step in steps:
            lost_disks = self._cluster.lost_disks
            step()
            self._recover(replace_secrets=any(step is chosen for chosen in replacing))
            if self._cluster.lost_disks > lost_disks:
                log_starts.append(frame_now() - FPS)
            self._export_as_run(log_starts[-2], self._gallery.show.productions)
        if not short:
            sleep_until(log_starts[-1] / FPS + LOG_COPIED_S)
            for router in ALL_ROUTERS:
                self.leave_alone(router, log_starts[-2])
                self._recover()

    def leave_alone(self, router: str, first: int) -> None:
        """Only with the other routers down is the as-run log that of one."""
        others = [other for other in ALL_ROUTERS if other != router]
        with self._fault(f"all routers but {router} paused", list(ROUTERS), RECONNECT_S, prelude=False):
            self._cluster.signal(others, signal.SIGSTOP)
            self._export_as_run(first, [production for production in self._gallery.show.productions
                                        if router in ROUTERS[production]], router)
            self._cluster.signal(others, signal.SIGCONT)

    def hiccups(self) -> None:
        """Stops that are within the slack: of all three routers of a hub, and of its LAN, in turn."""
        weak = IN_LONDON if self._gallery.show.leases else ["national"]
        for _ in range(HICCUP_PAIRS):
            start = now()
            self._stop_for(ROUTERS["home"], HICCUP_S)
            overslept = IN_LONDON if now() - start > SLACK_MS / 1000 else []
            self.faults.append(Fault("a hiccup of the routers", start, now(), overslept, weak_after_take=weak))
            start = now() + HICCUP_GAP_S
            end = start + HICCUP_S
            self._order_network([Damage(nodes_at("london"), nodes_at("london"), loss=0, outage=(start, end))])
            self.faults.append(Fault("a hiccup of the LAN", start, end, weak_after_take=weak, deafened=TWIN_RECEIVERS))
            sleep_until(end + HICCUP_GAP_S)

    def slow_router(self) -> None:
        router = self._draw.choice(ALL_ROUTERS)
        self._damage(f"{router} 400 ms slower", Damage([router], NODES, loss=0, delay_s=0.4).and_back(), for_s=4)
        self.faults[-1].slows = router

    def lossy_router(self) -> None:
        router = self._draw.choice(ALL_ROUTERS)
        self._damage(f"{router} loses 60%", Damage([router], NODES, loss=0.6).and_back())

    def stutter_router(self) -> None:
        router = self._draw.choice(ALL_ROUTERS)
        with self._fault(f"{router} stutters", [], 0):
            for _ in range(15):
                self._stop_for([router], self._draw.uniform(0.02, 0.2))
                time.sleep(self._draw.uniform(0.01, 0.1))

    def sicken(self, nodes: list[str], how: str) -> None:
        """They half work. Each has a healthy partner, so nothing may be lost."""
        name, damages = [], []
        for node in nodes:
            loss, delay_s, jitter_s = (self._draw.choice([0.05, 0.3, 0.7]), 0.0, 0.0) if how == "lossy" else (
                0.0, self._draw.choice([0.01, 0.04, 0.15]), self._draw.choice([0, 0.03]))
            outward, inward = Damage([node], NODES, loss=loss, delay_s=delay_s, jitter_s=jitter_s).and_back()
            way, chosen = self._draw.choice([("out", [outward]), ("in", [inward]), ("both ways", [outward, inward])])
            name.append(f"{node} {loss:.0%} lost, {delay_s * 1000:.0f}+{jitter_s * 1000:.0f} ms, {way}")
            damages += chosen
        self._damage("; ".join(name), damages, _off_air(nodes))

    def stop_desk(self) -> None:
        """Two takes wait for it on open connections: one that dates its press, and one that does not."""
        desk = self._draw.choice(DESKS)
        operator = self._operator()
        with self._fault(f"{desk} stopped", [], 0) as fault:
            fault.unreachable = [desk]
            connections = {dated: self._gallery.connect(desk) for dated in (True, False)}
            for connection in connections.values():
                self._gallery.call_on(connection, "anna", "clock")
            self._cluster.signal([desk], signal.SIGSTOP)
            time.sleep(0.05)
            for (dated, connection), quiet in zip(connections.items(), self._draw.sample(QUIET, 2)):
                take = operator.press(changes=operator.changes(quiet))
                self._gallery.spawn(partial(self._gallery.send_held, connection, desk, take, dated))
            time.sleep(DESK_STOPPED_S)
            self._cluster.signal([desk], signal.SIGCONT)

    def kill_twins(self) -> None:
        self._kill(self._one_of_each_pair())

    def pause_twins(self) -> None:
        self._pause(self._one_of_each_pair())

    def isolate_twins(self) -> None:
        twins = self._one_of_each_pair()
        self._damage(f"{' and '.join(twins)} isolated", Damage(twins, NODES).and_back(), _off_air(twins))

    def cut_path(self) -> None:
        path = self._draw.randint(1, PATHS)
        self._damage(f"path {path} cut everywhere", [Damage(NODES, NODES, (path,))])

    def spoil_path(self) -> None:
        path = self._draw.randint(1, PATHS)
        self._damage(f"path {path} loses 30% and jitters 150 ms", [Damage(NODES, NODES, (path,), 0.3, 0.15)])

    def haunt_path(self) -> None:
        path = self._draw.randint(1, PATHS)
        self._damage(f"path {path} garbles and replays", [Damage(NODES, NODES, (path,), loss=0, haunted=True)])

    def reload(self) -> None:
        show = self._gallery.show
        with self._fault("an output added, a bad file, and the output removed", [], 0):
            for text, listed in ((show.text(spare_output=True), True), ("not a show", True), (show.text(), False)):
                if text != "not a show":
                    self._cluster.apply(text)
                self._cluster.reload(text)
                time.sleep(0.5)
                self._wait_for_spare_output(listed)

    def cut_link(self) -> None:
        one, other = self._draw.sample(HUBS, 2)
        self._damage(f"nothing passes from {one} to {other}", [Damage(nodes_at(one), nodes_at(other))],
                     unreachable=[f"{one}/desk", f"{other}/desk"])

    def isolate_router(self) -> None:
        router = self._draw.choice(ALL_ROUTERS)
        self._damage(f"{router} isolated", Damage([router], NODES).and_back())

    def isolate_hub(self) -> None:
        hub = self._draw.choice(HUBS)
        others = [node for node in NODES if node not in nodes_at(hub)]
        self._damage(f"{hub} isolated", Damage(nodes_at(hub), others).and_back(),
                     [node for node in nodes_at(hub) if ROLES[node] == "receiver"],
                     DESKS if hub == "london" else [f"{hub}/desk"])
        self.faults[-1].starved = ["home"] if hub == "london" else []

    def cut_venue(self) -> None:
        venue = self._draw.choice(VENUES)
        self._damage(f"{venue} cut off", Damage(nodes_at(venue), NODES).and_back(), [venue])

    def shake_venue(self) -> None:
        venue = self._draw.choice(VENUES)
        self._damage(f"{venue} jitters 400 ms", [Damage(nodes_at(venue), NODES, loss=0, jitter_s=0.4)], [venue])

    def camera_off(self, camera: str) -> None:
        with self._fault(f"{camera} off", [camera], 0.5):
            self._cameras.send([camera])
            time.sleep(1.5)
            operator = self._operator()
            operator.insist("takes", operator.press(changes={"world/main": [camera]}))
            self._cameras.send([])

    def pause_router(self) -> None:
        self._pause([self._draw.choice(ALL_ROUTERS)])

    def pause_two_routers(self) -> None:
        self._pause(self._draw.sample(ROUTERS[self._draw.choice(list(ROUTERS))], 2))

    def kill_router(self, disk: str) -> None:
        self._kill([self._draw.choice(ALL_ROUTERS)], disk)

    def rolling_restart(self) -> None:
        """Each goes as soon as the last one votes, which is all that docs/internals/schedule.md asks."""
        for index, router in enumerate(self._draw.sample(ALL_ROUTERS, len(ALL_ROUTERS))):
            self._kill([router], for_s=0, prelude=index == 0)

    def kill_two_routers(self) -> None:
        self._kill(self._draw.sample(ROUTERS[self._draw.choice(list(ROUTERS))], 2))

    def kill_desk_and_receiver(self) -> None:
        self._kill([self._draw.choice(DESKS), self._draw.choice(RECEIVERS["world"])])

    def kill_venue(self) -> None:
        self._kill(nodes_at(self._draw.choice(VENUES)))

    def kill_hub(self, hub: str) -> None:
        self._kill(nodes_at(hub))

    def power_cut(self, disk: str) -> None:
        self._kill(NODES, disk)

    def _one_of_each_pair(self) -> list[str]:
        return [self._draw.choice(TWIN_GATEWAYS), self._draw.choice(TWIN_RECEIVERS)]

    def _recover(self, replace_secrets: bool = False) -> None:
        """Waits until the show is whole, and takes any output that fell back to its own cameras again."""
        sleep_until(self.faults[-1].end + self.faults[-1].recover_s)
        operator = self._operator()
        for output in GUARDED:
            operator.insist("takes", operator.press(changes={output: INITIAL[output]}, patience_ms=5000))
        if replace_secrets:
            self._take_step_of_replacing()
        else:
            time.sleep(SETTLE_S)
        self._wait_for_votes(ALL_ROUTERS)

    def _take_step_of_replacing(self) -> None:
        step = len(self.replacing_secret) + 1
        draw = random.Random(f"{self._gallery.show.seed}/secrets/{step}")
        self._cluster.command("secrets", "show.toml", "--replace", str(step))
        for node in draw.sample(NODES, len(NODES)):
            self._cluster.renew_bundle(node)
            time.sleep(SETTLE_S / len(NODES))
        time.sleep(SETTLE_S / 2)
        _, status = self._gallery.call("viewer", draw.choice(DESKS), "status?metric=none")
        self.replacing_secret.append({alarm["node"]: alarm["text"] for alarm in status["alarms"]
                                      if alarm["kind"] == "replacing_secret"})

    def _damage(self, name: str, damages: list[Damage], excuses: list[str] | None = None,
                unreachable: list[str] | None = None, for_s: float | None = None) -> None:
        with self._fault(name, excuses or [], RECONNECT_S if excuses else 0) as fault:
            fault.unreachable = unreachable or []
            self._order_network(damages)
            time.sleep(for_s or self._draw.uniform(1, 2.5))
            self._order_network([])

    def _order_network(self, damages: list[Damage]) -> None:
        for relay in self._network:
            relay.send(damages)

    def _pause(self, nodes: list[str]) -> None:
        excuses = _off_air(nodes)
        with self._fault(f"{' and '.join(nodes)} paused", excuses, RECONNECT_S if excuses else 0):
            self._stop_for(nodes, self._draw.uniform(0.2, 2.5))

    def _stop_for(self, nodes: list[str], for_s: float) -> None:
        self._cluster.signal(nodes, signal.SIGSTOP)
        time.sleep(for_s)
        self._cluster.signal(nodes, signal.SIGCONT)

    def _kill(self, nodes: list[str], disk: str = "kept", for_s: float | None = None, prelude: bool = True) -> None:
        routers = [node for node in nodes if ROLES[node] == "router"]
        name = "power cut" if nodes == NODES else f"{', '.join(nodes)} killed"
        excuses = _off_air(nodes)
        with self._fault(name, excuses, RESTART_S if excuses else 0, prelude) as fault:
            fault.stopped = nodes
            self._cluster.kill(nodes)
            if disk != "kept":
                router = self._draw.choice(routers)
                fault.name += f", {router}'s disk {disk}"
                self._cluster.change_disk(router, disk)
            time.sleep(self._draw.uniform(0.1, 2) if for_s is None else for_s)
            self._cluster.start(nodes)
        if len(routers) == 1:
            self._wait_for_votes(routers)
            fault.back_after_s = now() - fault.end

    @contextmanager
    def _fault(self, name: str, excuses: list[str], recover_s: float, prelude: bool = True) -> Iterator[Fault]:
        if prelude:
            self._prelude()
        fault = Fault(name, now(), 0, excuses, recover_s)
        yield fault
        fault.end = now()
        self.faults.append(fault)

    def _prelude(self) -> None:
        """Starts a burst, and returns the moment that a quiet output's switch, often cold, is acknowledged."""
        for _ in range(BURST_TAKES):
            self._gallery.spawn(partial(_take_after, self._operator(), self._draw.uniform(0, BURST_S)))
        operator = self._operator()
        for quiet in self._draw.sample(QUIET, len(QUIET)):
            # Some are bookings, which fall due during the fault or just after it.
            booking = {"frame": frame_now() + self._draw.randint(FPS, 3 * FPS)} if self._draw.random() < 0.4 else {}
            changes = {quiet: [cold]} if (cold := next(self._cold_cameras[quiet])) else operator.changes(quiet)
            operator.insist("takes", operator.press(changes=changes, **booking))

    def _operator(self) -> Operator:
        return Operator(self._gallery, "anna", f"extra{next(self._serial)}")

    def _wait_for_votes(self, routers: list[str]) -> None:
        deadline = now() + 20
        while waiting := [router for router in routers if not self._cluster.votes(router)]:
            if now() > deadline:
                raise TimeoutError(f"{waiting} did not vote within 20 s")
            time.sleep(0.05)

    def _wait_for_spare_output(self, listed: bool) -> None:
        deadline = now() + 5
        for desk in DESKS:
            while listed != any(output["name"] == SPARE_OUTPUT and output["live"]
                                for output in self._gallery.call("viewer", desk, "outputs")[1].get("outputs", [])):
                if now() > deadline:
                    raise TimeoutError(f"{desk} {'lacked' if listed else 'had'} {SPARE_OUTPUT} 5 s after a reload")
                time.sleep(0.05)

    def _export_as_run(self, first: int, productions: list[str], alone: str = "") -> None:
        last = frame_now() - FPS
        query = f"from={first}&limit=200000" + "".join(f"&production={production}" for production in productions)
        _, answer = self._gallery.call("viewer", self._draw.choice(DESKS), f"as-run?{query}")
        self.as_runs.append(AsRun(first, last, answer.get("cuts", []), productions, alone))


def _off_air(lost: list[str]) -> list[str]:
    """What may repeat without these nodes."""
    return ([node for node in lost if ROLES[node] == "receiver"]
            + [venue for venue in VENUES if set(nodes_at(venue)) <= set(lost)]
            + [production for production, routers in ROUTERS.items() if len(set(routers) & set(lost)) > 1])


def _take_after(operator: Operator, wait_s: float) -> None:
    time.sleep(wait_s)
    operator.take(patience_ms=5000)
