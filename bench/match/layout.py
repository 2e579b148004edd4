"""The two shows that the test can play: Kestrel's shape with twins, and that of drills/world-saturday.toml."""

import math
import tomllib
from dataclasses import dataclass
from pathlib import Path

OUTPUTS_A_PAIR = 26  # A pair of receivers, and its monitors, take no more.
CAMERAS_A_TRUCK = 80  # Nor does one machine send more.


@dataclass(frozen=True)
class Production:
    name: str
    deliver: tuple[str, ...]
    outputs: int
    venues: tuple[str, ...]
    hub: str
    layers: int = 1
    delay_s: float = 0.200
    window_s: float = 0.010  # the default that docs/show-file.md gives
    survives_a_hub: bool = False
    keys: tuple[str, ...] = ()  # more lines for its table

    @property
    def output_names(self) -> list[str]:
        return [f"{self.name}/out{number + 1}" for number in range(self.outputs)]


@dataclass(frozen=True)
class Layout:
    routers: dict[str, int]  # by hub
    cameras: dict[str, int]  # by venue
    regions: dict[str, list[str]]  # Venues that are equally far from each hub.
    one_way_ms: dict[tuple[str, str], int]
    productions: list[Production]
    operators: int
    takes_a_minute: int
    width: int  # of a picture. Each pixel of it is 12.8 kbit/s.
    packets: int
    fps: int = 50
    paths: int = 4
    is_restless: bool = False  # Machines keep stopping, power fails, takes come in bursts, and the show changes.

    def trucks(self) -> dict[str, list[str]]:
        """Venues of one region that share their cameras' machines."""
        trucks: dict[str, list[str]] = {}
        for region, venues in self.regions.items():
            count = math.ceil(sum(self.cameras[venue] for venue in venues) / CAMERAS_A_TRUCK)
            trucks |= {f"{region}{n + 1}" if count > 1 else region: venues[n::count] for n in range(count)}
        return trucks

    def pairs(self, hub: str) -> int:
        return math.ceil(sum(each.outputs for each in self.productions if hub in each.deliver) / OUTPUTS_A_PAIR)


def kestrel() -> Layout:
    venues = tuple(f"v{number}" for number in range(1, 9))
    return Layout(
        routers={"london": 3, "madrid": 3, "helsinki": 3}, cameras=dict.fromkeys(venues, 24),
        regions={"north": ["v1", "v2"], "east": ["v3", "v4"], "south": ["v5", "v6"], "west": ["v7", "v8"]},
        one_way_ms={
            ("london", "madrid"): 40, ("london", "helsinki"): 60, ("madrid", "helsinki"): 80,
            ("north", "london"): 40, ("north", "madrid"): 70, ("north", "helsinki"): 20,
            ("east", "london"): 60, ("east", "madrid"): 80, ("east", "helsinki"): 40,
            ("south", "london"): 50, ("south", "madrid"): 20, ("south", "helsinki"): 80,
            ("west", "london"): 20, ("west", "madrid"): 50, ("west", "helsinki"): 70},
        productions=[Production("world", ("london", "madrid"), 8, venues, "london", window_s=0.070, survives_a_hub=True),
                     Production("uk", ("london",), 4, venues, "london"),
                     Production("es", ("madrid",), 8, venues, "madrid"),
                     Production("fi", ("helsinki",), 8, venues, "helsinki"),
                     Production("split", ("helsinki",), 2, venues, "helsinki", layers=2)],
        operators=60, takes_a_minute=400, width=80, packets=2)


def world_saturday() -> Layout:
    """Each venue is put on the continent that is as far from its hub as the drill's second path is long."""
    drill = tomllib.loads((Path(__file__).parents[2] / "drills" / "world-saturday.toml").read_text())
    fps = 25  # Rented machines carry too few packets for 50, or for four paths.
    continents = {hub["name"]: hub["continent"] for hub in drill["hub"]}
    across_ms = {("america", "europe"): 50, ("asia", "europe"): 100, ("america", "asia"): 150}

    def far_ms(one: str, other: str, near_ms: int) -> int:
        return across_ms.get((min(one, other), max(one, other)), near_ms)

    regions: dict[str, list[str]] = {continent: [] for continent in continents.values()}
    one_way_ms = {(region, hub): far_ms(region, continents[hub], 15) for region in regions for hub in continents}
    one_way_ms |= {(one, other): far_ms(continents[one], continents[other], 10)
                   for one in continents for other in continents if one < other}
    region_of: dict[str, str] = {}
    for link in (link for link in drill["link"] if link.get("paths") == [2]):
        venue, hub = link["between"]
        if venue not in region_of:
            region_of[venue] = min((abs(one_way_ms[region, hub] - link["delay_ms"]), region) for region in regions)[1]
            regions[region_of[venue]].append(venue)
    productions: list[Production] = []
    for each in drill["production"]:
        is_wide = each["survive"] == "hub"
        # The target's: a period, the second path, its jitter and 18 ms.
        delay_ms = 1000 // fps + max(one_way_ms[region_of[venue], each["hub"]] for venue in each["venues"]) + 3 + 18
        window_ms = 30 if is_wide else 10
        keys = [f"window_ms = {window_ms}", 'carry = "all"', *([f"routers = {each['routers']}"] if is_wide else [])]
        if not productions:  # The largest is carried by routers that do not vote.
            keys += ["carriers = " + str([f"{each['hub']}/r{number}" for number in range(5, 9)])]
        productions.append(Production(each["name"], tuple(each.get("deliver", [each["hub"]])), each["outputs"],
                                      tuple(each["venues"]), each["hub"], 1, delay_ms / 1000, window_ms / 1000, is_wide,
                                      tuple(keys)))
    return Layout({hub["name"]: hub["routers"] for hub in drill["hub"]},
                  {venue["name"]: venue["cameras"] for venue in drill["venue"]}, regions, one_way_ms, productions,
                  drill["operators"]["count"], drill["operators"]["per_minute"], width=20, packets=1, fps=fps,
                  paths=2, is_restless=True)


LAYOUTS = {"kestrel": kestrel, "world-saturday": world_saturday}
