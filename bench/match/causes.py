"""What stood beside each bad frame. It explains frames, and excuses none."""

from collections import Counter
from collections.abc import Iterator

from judge import Run, Span
from shape import OUTPUTS, PERIOD_S, Stream, camera_machines, capture, gateways, monitors, parent, receivers, routers

SAMPLE = 97  # One good frame in so many is looked at too, to show how often each cause does no harm.


def cause_of(run: Run, stream: Stream, camera: str, frame: int) -> str:
    def troubled(machines: list[str], window: Span) -> int:
        return sum(run.is_troubled(machine, window) for machine in machines)

    playout, production = stream.playout(frame), OUTPUTS[stream.output]
    leaving = (playout - production.window_s, playout + PERIOD_S / 2)
    sending = (capture(frame), capture(frame) + PERIOD_S)
    routing = (playout - production.window_s - PERIOD_S, playout)
    in_venue = troubled(gateways(parent(camera)), sending)
    in_hub = troubled(routers(production.hub), routing)
    at_ends = troubled(receivers(stream.hub, stream.pair), leaving)
    causes = {"both of the camera's machines": troubled(camera_machines(parent(camera)), sending) == 2,
              "both monitors": troubled(monitors(stream.hub, stream.pair), leaving) == 2,
              "both receivers": at_ends == 2, "both gateways": in_venue == 2, "two routers of the hub": in_hub >= 2,
              "a router, and a gateway or receiver": in_hub and in_venue + at_ends,
              "a gateway and a receiver": in_venue and at_ends, "one machine": in_venue + in_hub + at_ends}
    return next((cause for cause, holds in causes.items() if holds), "no machine")


def causes(run: Run) -> Iterator[str]:
    bad = Counter(cause_of(run, each.stream, each.camera, frame) for each in run.bad for frame in each.frames)
    good = Counter(cause_of(run, each.stream, each.camera, frame) for each in run.good
                   for frame in each.frames[-each.frames.start % SAMPLE::SAMPLE])
    for cause, count in bad.most_common():
        yield f"{count} bad frames, and about {good[cause] * SAMPLE} good ones, met a stall or fault of: {cause}"
