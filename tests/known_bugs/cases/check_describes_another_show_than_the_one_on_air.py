"""For the file in force, `check` lists other ports and routers than the show uses.

Workers and routers stay as they were first chosen, but `check` works them out afresh, also with --from and a desk.
One apply removes a large camera, and adds two hubs. Right: `check` agrees with the running show, or says that it may
not. --control founds the show on the second file.
"""
import re

import copy
import os

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, place, plain_show


def ports_of(name):
    sockets = {os.readlink(f"/proc/{s.nodes[name].pid}/fd/{fd}") for fd in os.listdir(f"/proc/{s.nodes[name].pid}/fd")}
    with open("/proc/net/udp") as table:
        rows = [line.split() for line in table][1:]
    return sorted({int(row[1][-4:], 16) for row in rows if f"socket:[{row[9]}]" in sockets and row[1].startswith("0A")})


first = plain_show(outputs=1)
first["venue"][0]["camera"] = [{"name": f"big{n}", "rtp": f"127.0.0.1:{BASE + 70 + 2 * n}", "format": "jpeg 1920x1080",
                                "mbps": 2500} for n in (0, 1)]
first["production"][0]["venues"] = ["w"]
first["venue"].append({"name": "w", **place(7), "cameras": 1})
second = copy.deepcopy(first)
second["venue"][0]["camera"].pop()
second["hub"] += [{"name": "x", "router": [place(10)]}, {"name": "y", "router": [place(11)]}]
with Show(second if CONTROL else first) as s:
    s.bring_up()
    s.write(second)
    s.must("secrets", "show.toml")
    if s.apply(second)[0]:
        give_up("the file was not applied")
    s.put("in-force.toml", s.in_force())
    said = s.run("check", "show.toml", "--from", "in-force.toml")[1]
    is_hedged = bool(re.search(r"first chosen|may differ|running show", said))
    listed = [int(port) for port in re.search(r"\n  v +venue .* udp [\d.]+:(\d+)-(\d+)", said).groups()]
    used = ports_of("v")
    expect(f"the ports that v uses, {used[0]} to {used[-1]}", listed, listed == [used[0], used[-1]] or is_hedged)
    named = re.findall(r"\w+/r\d", re.search(r"Production p: .*", said)[0])
    held = s.api("/v1/show")["productions"][0]["routers"]
    expect(f"the routers that hold p, {held}", named, sorted(named) == sorted(held) or is_hedged)
finish()
