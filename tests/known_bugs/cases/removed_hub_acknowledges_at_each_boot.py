"""Hub b is dead, and one forced file moves p to hub a and removes b, as docs/moves.md allows. b's power comes back, with its
links whole. Its routers start the old schedule, and its desk acknowledges takes for 5 s, since routers that hear each other ask
whether they are removed only after that time. Those takes never air and are in no log. It happens at each boot.
--control leaves b in the file."""
import time

from apply_rig import API, CONTROL, Show, expect, finish, give_up, hub, plain_show, wait_for

show = plain_show()
show["hub"] = [hub("a"), hub("b", 11, api=API + 1)]
show["production"][0]["hub"] = "b"
with Show(show) as s:
    s.bring_up()
    s.take("p/out1", "v/cam2"), time.sleep(1)
    old = [name for name in s.nodes if name.startswith("b/")]
    s.end(*old), time.sleep(2)
    show["production"][0]["hub"] = "a"
    if not CONTROL:
        show["hub"].pop()
    s.write(show), s.must("apply", "show.toml", "--force", "--restart", quiet=True)
    if not wait_for(s.is_on_air, 15):
        give_up("p did not move")
    for boot in 1, 2:
        s.start(*old)
        acked, end = [], time.monotonic() + 11
        while time.monotonic() < end:
            answer = s.api("/v1/takes", {"changes": {"p/out1": [f"v/cam{len(acked) % 2 + 2}"]}}, port=API + 1)
            acked += [answer["frame"]] if answer.get("result") == "ack" else []
            time.sleep(0.3)
        time.sleep(3)
        logged = {row["frame"] for row in s.api("/v1/as-run?partial=1")["cuts"] if not row.get("notice")}
        lost = [frame for frame in acked if frame not in logged]
        expect(f"boot {boot}: each acknowledged take is in the log", f"{len(lost)} of {len(acked)} are not; p/out1 carries "
               f"{s.outputs()['p/out1']['program']}", not lost)
        s.end(*old)
finish()
