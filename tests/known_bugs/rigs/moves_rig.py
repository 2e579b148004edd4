"""A production that moves between h/r1-r3 (A) and h/r4-r6 (B), off air."""
from operator_rig import hub, place, text_of
from rig import wait_for

ALL = [f"h/r{n}" for n in range(1, 7)]
A, B = ALL[:3], ALL[3:]
PLACES = dict(zip(ALL, (2, 3, 4, 7, 8, 9)))


def text(routers, name="p", listed=ALL):
    site = hub() | {"router": [place(PLACES[each], name=each[2:]) for each in listed]}
    return text_of([{"name": "v", **place(0), "cameras": 4}], [site], [{"name": name, "outputs": 1, "routers": routers}])


def run_on(show, routers, running, **more):
    show.stop()
    show.write(text(routers, **more))
    show.must("secrets", "show.toml")
    show.start("v", *running, "h/receiver", "h/desk")
    wait_for(show.is_live, 8) or show.run("start", "p")
    show.wait_live()


def export(show):
    """The error, or else the cameras of the operators' cuts."""
    answer = show.api("/v1/as-run")
    return answer.get("error") or [cut["cameras"][0] for cut in answer["cuts"] if not cut.get("notice")]
