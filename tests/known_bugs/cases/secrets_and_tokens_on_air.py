"""Plays what docs/deploying.md and docs/security.md say of secrets and tokens, with a folder for each machine.

A desk is added on air, and must reach the gateway and the receiver, whose bundles are older than it. Tokens are made
and withdrawn at each desk. The venue is renamed. The secrets are replaced, one node at a time, and then the show's key.
"""
import glob
import os

from upkeep_rig import API, API2, Plant, at, expect, finish, show_text, slot, wait_for

NEW_DESK = "h/desk2"


def unheard(port):
    status, answer = plant.api("/v1/status?metric=none", port=port)
    return [node["name"] for node in answer["nodes"] if not node["up"]] if status == 200 else [answer]


def expect_all_heard(when):
    is_whole = wait_for(lambda: not unheard(API) and not unheard(API2), 15)
    expect(f"{when}, each desk hears every node", is_whole or (unheard(API), unheard(API2)), is_whole)


def expect_answer(what, token, status):
    is_so = wait_for(lambda: all(plant.api("/v1/outputs", token=token, port=port)[0] == status for port in (API, API2)), 10)
    expect(f"{what} gets {status} at both desks", is_so, is_so)


def forged_packets():
    nodes = plant.api("/v1/status?metric=control_packets_dropped_total")[1]["nodes"]
    return [each["value"] for node in nodes for each in node.get("metrics") or [] if "forged" in each["labels"].values()]


def hand_out_and_reload():
    for node in plant.roles:
        name = "w" if node == "v" else node
        plant.copy(plant.path("eng", "secrets", name + ".bundle"), plant.path(node, "secrets", name + ".bundle"))
        plant.run(node, "reload", str(plant.processes[node].pid), must=True)


with Plant() as plant:
    plant.found(show_text())
    plant.edit("eng", "[[production]]", f'[[hub.desk]]\naddress = "{slot(6)}"\nlisten = "{at(API2)}"\n[[production]]')
    written = plant.run("eng", "secrets", "show.toml", must=True).out.splitlines()
    expect("only the new desk needs a bundle", written, len(written) == 1)
    plant.run("eng", "apply", "show.toml", must=True)
    plant.roles[NEW_DESK] = "desk"
    plant.join(NEW_DESK)
    plant.start(NEW_DESK)
    expect_all_heard("with a new desk")

    anna, ben, cleo = (plant.run(desk, "token", "add", name, "-p", "p", must=True).out.strip()
                       for desk, name in (("h/desk", "anna"), (NEW_DESK, "ben"), (NEW_DESK, "cleo")))
    for token in anna, ben, cleo:
        expect_answer("a new token", token, 200)
    for desk, name, token in ((NEW_DESK, "anna", anna), ("h/desk", "ben", ben)):
        wait_for(lambda: name in plant.run(desk, "token", "list").out, 10)
        plant.run(desk, "token", "withdraw", name, must=True)
        expect_answer("a token that the other desk withdrew", token, 401)

    plant.edit("eng", 'name = "v"', 'name = "w"\nid = "v"')
    plant.run("eng", "apply", "show.toml", must=True)
    stolen = plant.read(NEW_DESK, f"secrets/{NEW_DESK}.bundle")
    for step in "123":
        plant.run("eng", "secrets", "show.toml", "--replace", step, must=True)
        hand_out_and_reload()
        expect_all_heard("after step " + step)
        plant.take("p/out1", "w/cam" + step, cleo)
    counts = forged_packets()
    expect("no packet was under a secret that its reader lacked", counts, counts and not any(counts))

    for flag in ["--new-key"], ["--replace", "1"], []:
        done = plant.run(NEW_DESK, "secrets", "show.toml", *flag)
        made = [os.path.basename(file) for end in ("key", "bundle")
                for file in glob.glob(plant.path(NEW_DESK, "secrets", "**", "*." + end), recursive=True)]
        expect(f"a desk's machine refuses `secrets {' '.join(flag)}`", (done.text, made), done.status == 2 and made == ["desk2.bundle"])
    plant.run("eng", "secrets", "show.toml", "--new-key", must=True)
    hand_out_and_reload()
    plant.run("eng", "apply", "show.toml", must=True)

    plant.lose(NEW_DESK)
    plant.write("thief", "desk.bundle", stolen)
    os.chmod(plant.path("thief", "desk.bundle"), 0o600)
    done = plant.run("thief", "join", slot(1), "desk.bundle")
    expect("the replaced bundle gets no answer", done.text, "does not answer" in done.text)
    plant.join(NEW_DESK)
    plant.stop("h/desk")
    listed = plant.run("h/desk", "token", "list", must=True).out
    expect("a desk's store still has what it learnt under the old secret", listed, "cleo" in listed and "anna" not in listed)
    plant.start("h/desk", NEW_DESK)
    expect_all_heard("after both desks start on the new secret and key")
    expect_answer("a token from before", cleo, 200)
    expect_answer("a token that was withdrawn before", anna, 401)
    finish()
