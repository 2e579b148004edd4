"""The network: every packet between two nodes passes through here, to be delayed or lost."""

import heapq
import itertools
import random
import select
import socket
import time
from dataclasses import dataclass, replace
from multiprocessing.connection import Connection

from record import now, parent
from show import FIRST_PORT, NODES, PATHS, PORTS_A_PATH, TWIN_RECEIVERS, Address, Show
from stalls import Span, note_lateness, outrank_the_show
from udp import listen, receive

# One process falls behind in a burst, and its lateness would excuse the very frames that matter.
RELAY_SHARES = 3
USUAL_LOSS = 0.005
USUAL_JITTER_S = 0.003
REPLAY_WITHIN_S = 2
LATE_NOTE_S = 0.003  # Twins allow 4 ms for saying that they lack a picture.


@dataclass
class Damage:
    """What happens, on top of the usual, to packets from some nodes to others. Path 0 is a site's LAN."""

    sources: list[str]
    destinations: list[str]
    paths: tuple[int, ...] = tuple(range(PATHS + 1))
    loss: float = 1
    jitter_s: float = 0
    delay_s: float = 0
    haunted: bool = False  # a copy with one wrong byte comes first, and a true one later
    outage: Span | None = None  # the exact time for which every packet is lost

    def and_back(self) -> list["Damage"]:
        return [self, replace(self, sources=self.destinations, destinations=self.sources)]


@dataclass
class Route:
    way_out: socket.socket  # the sender's front, so that answers come back through the relay
    to: Address
    delay_s: float = 0
    jitter_s: float = 0
    loss: float = 0
    haunted: bool = False
    outage: Span = (0, 0)
    joins_twins: bool = False


class Relay:
    def __init__(self, show: Show) -> None:
        self._show = show
        self._node_at = {show.host(node): node for node in NODES}
        self._fronts: dict[tuple[str, int], socket.socket] = {}
        for node, offset in itertools.product(NODES, range((PATHS + 1) * PORTS_A_PATH)):
            self._fronts[node, FIRST_PORT + offset] = listen((show.front(node), FIRST_PORT + offset))
        self._damages: list[Damage] = []

    def run(self, orders: Connection, share: int) -> None:
        """Each order is the list of damages now in force, or None to end."""
        outrank_the_show()
        destinations = sorted(NODES)[share::RELAY_SHARES]
        owners = {front.fileno(): (front, owner) for owner, front in self._fronts.items() if owner[0] in destinations}
        poller = select.epoll()
        for descriptor in [*owners, orders.fileno()]:
            poller.register(descriptor, select.EPOLLIN)
        routes: dict[tuple[Address, int], Route] = {}
        held: list[tuple[float, int, bytes, Route]] = []
        serial = itertools.count()
        draw = random.Random(self._show.seed).random
        stalls: list[Span] = []
        late_notes: list[Span] = []
        while True:
            for descriptor, _ in (ready := poller.poll(0)):
                if descriptor not in owners:
                    if (order := orders.recv()) is None:
                        return orders.send((stalls, late_notes))
                    self._damages = order
                    routes.clear()
                    continue
                front, owner = owners[descriptor]
                packet, source, arrived = receive(front)
                if (self._node_at.get(source[0]), source[1]) not in self._fronts:
                    continue  # As a firewall would. A router asks whether it was removed from a port of the moment.
                route = routes.get((source, descriptor))
                if route is None:
                    route = routes[source, descriptor] = self._route(source, *owner)
                if draw() >= route.loss and not route.outage[0] <= arrived < route.outage[1]:
                    due = arrived + route.delay_s + draw() * route.jitter_s
                    heapq.heappush(held, (due, next(serial), packet, route))
                    if route.haunted:
                        heapq.heappush(held, (arrived, next(serial), _garbled(packet, draw()), route))
                        heapq.heappush(held, (due + draw() * REPLAY_WITHIN_S, next(serial), packet, route))
            present = now()
            if held:
                note_lateness(stalls, held[0][0])
            while held and held[0][0] <= present:
                due, _, packet, route = heapq.heappop(held)
                route.way_out.sendto(packet, route.to)
                if route.joins_twins and now() - due > LATE_NOTE_S:
                    late_notes.append((due, now()))
            # Waking for each packet would cost more than passing it on.
            if not ready:
                time.sleep(0.001)

    def _route(self, source: Address, destination: str, port: int) -> Route:
        sender = self._node_at[source[0]]
        path = (port - FIRST_PORT) // PORTS_A_PATH
        route = Route(self._fronts[sender, source[1]], (self._show.host(destination), port))
        route.joins_twins = {sender, destination} == set(TWIN_RECEIVERS)
        if parent(sender) != parent(destination):
            route.delay_s = self._show.delays_ms[frozenset(map(parent, (sender, destination)))][path - 1] / 1000
            route.jitter_s, route.loss = USUAL_JITTER_S, USUAL_LOSS
        for damage in self._damages:
            if sender in damage.sources and destination in damage.destinations and path in damage.paths:
                route.loss = max(route.loss, damage.loss)
                route.delay_s += damage.delay_s
                route.jitter_s += damage.jitter_s
                route.haunted |= damage.haunted
                route.outage = damage.outage or route.outage
        return route


def _garbled(packet: bytes, share: float) -> bytes:
    place = int(share * len(packet))
    return packet[:place] + bytes([packet[place] ^ 0x55]) + packet[place + 1:]
