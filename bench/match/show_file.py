"""The show file, as it is at first and after each change."""

from picture import FORMAT
from shape import (CAMERAS, DESK_PORT, FPS, HUBS, INITIAL, LAYOUT, METRICS_PORT, NODE_PORT, ONE_WAY_MS, OUTPUTS, PAIRS,
                   PATHS, PRODUCTIONS, REGIONS, VENUES, Stream, camera_port, gateways, monitors, pair_for, parent,
                   receivers, routers)

# Each is made in turn, and then each is undone. What they add is not judged, but all else goes on being.
CHANGES = ["camera", "output", "production", "move"]


def changes_after(steps: int) -> set[str]:
    done = steps % (2 * len(CHANGES))
    return set(CHANGES[:done] if done <= len(CHANGES) else CHANGES[done - len(CHANGES):])


def show_file(addresses: dict[str, str], slack_ms: int | None, steps: int = 0) -> str:
    changes = changes_after(steps)

    def node(table: str, name: str) -> list[str]:
        return [f"[[{table}]]", f'name = "{name.split("/")[1]}"', f'address = "{addresses[name]}:{NODE_PORT}"',
                "workers = 1", f'metrics = "127.0.0.1:{METRICS_PORT}"']

    def leg(hub: str, output: str, number: int) -> list[str]:
        pair = pair_for(hub, output)
        return [f"{addresses[monitors(hub, pair)[0]]}:{Stream(hub, pair, output, layer).port(number)}"
                for layer in range(OUTPUTS[output].layers)]

    lines = ['name = "match"', "[video]", f'fps = "{FPS}"', "mbps = 1", "[network]", f"paths = {PATHS}"]
    for (region, hub), delay_ms in ONE_WAY_MS.items():
        for site in REGIONS.get(region, [region]):
            lines += ["[[link]]", f"between = {[site, hub]}", f"delay_ms = {delay_ms}"]
    for venue in VENUES:
        lines += ["[[venue]]", f'name = "{venue}"', f'format = "{FORMAT}"']
        for gateway in gateways(venue):
            lines += node("venue.gateway", gateway)
        added = [f"{venue}/cam{LAYOUT.cameras[venue] + 1}"] * ("camera" in changes and venue == VENUES[6])
        for camera in [camera for camera in CAMERAS if parent(camera) == venue] + added:
            lines += ["[[venue.camera]]", f'name = "{camera.split("/")[1]}"', f'rtp = "0.0.0.0:{camera_port(camera)}"']
    for hub in HUBS:
        lines += ["[[hub]]", f'name = "{hub}"']
        for router in routers(hub):
            lines += node("hub.router", router)
        for first, twin in (receivers(*pair) for pair in PAIRS if pair[0] == hub):
            lines += [*node("hub.receiver", first), *node("hub.receiver", twin), f'twin_of = "{first.split("/")[1]}"']
        lines += [*node("hub.desk", f"{hub}/desk"), f'listen = "127.0.0.1:{DESK_PORT}"']
    for production in PRODUCTIONS:
        lines += ["[[production]]", f'name = "{production.name}"', f'hub = "{production.hub}"',
                  f"venues = {list(production.venues)}", f"layers = {production.layers}",
                  f'survive = "{"hub" if production.survives_a_hub else "router"}"',
                  f"delay_ms = {production.delay_s * 1000:.0f}", f'format = "{FORMAT}"', *production.keys]
        lines += [] if slack_ms is None else [f"slack_ms = {slack_ms}"]
        is_changing = production == PRODUCTIONS[-1] and LAYOUT.is_restless
        if is_changing:
            lines += [f"routers = {routers(production.hub)[-3:] if 'move' in changes else routers(production.hub)[:3]}"]
        for output in production.output_names:
            takers = {hub: receivers(hub, pair_for(hub, output))[0] for hub in production.deliver}
            pairs = [f'{{ receiver = "{taker}", to = {leg(hub, output, 0)}, '
                     f"twin = {{ to = {leg(hub, output, 1)} }} }}" for hub, taker in takers.items()]
            lines += ["[[production.output]]", f'name = "{output.split("/")[1]}"', f"initial = {INITIAL[output]}",
                      f"deliver = {list(takers.values())}", f"rtp = [{', '.join(pairs)}]"]
        if is_changing and "output" in changes:
            lines += ["[[production.output]]", 'name = "added"', f'deliver = "{receivers(production.hub)[0]}"']
    if "production" in changes:
        lines += ["[[production]]", 'name = "added"', f'hub = "{HUBS[1]}"', f"venues = {[VENUES[2]]}", "outputs = 2",
                  f'format = "{FORMAT}"', f'deliver = "{receivers(HUBS[1])[0]}"']
    return "\n".join(lines) + "\n"
