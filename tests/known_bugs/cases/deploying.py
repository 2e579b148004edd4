"""Plays one procedure of docs/deploying.md. The first argument names it."""
import os
import shutil
import signal
import time

from manual_rig import A, B, EDGE, Show, play, run_play
from seats_rig import BASE, expect, ip


def entry(name):
    return f'address = "{ip(name)}:{BASE}"'


@play
def found_and_join():
    class Joined(Show):
        def found(self, *names):
            super().found(*A, "a/desk")
            self.join("v", "a/r1")
            self.join("a/receiver", "a/r2")

    with Joined() as show:
        for name in show.names:  # As in an upgrade on air.
            show.stop(name)
            show.start(name)
            show.is_back()
            show.require("all three vote", lambda: [each[2] for each in show.metric("schedule_votes")] == [1, 1, 1])


@play
def two_engineers():
    with Show() as show:
        first, second = show.engineers, shutil.copytree(show.engineers, show.engineers + "2")
        stale = show.current.replace("mbps = 1\n", "mbps = 1\n# Ben was here.\n", 1)
        show.grows()
        show.engineers = second
        show.write(stale)
        status, said = show.run("apply", "show.toml")
        expect("a file that would undo an edit is refused", said, status == 1 and "undoes" in said and "as tester" in said)
        expect("`show` prints the file in force", "", open(os.path.join(first, "show.toml")).read().strip() in show.must("show"))
        show.cut("p/out0", "v/cam3")
        show.airs("v/cam3")
        show.does("apply", "show.toml", "--edited-from", "3")


@play
def own_settings():
    with Show() as show:
        store = entry("a/r1"), entry("a/r1") + ', store = "other"'
        said = show.changes(show.current.replace(*store))
        expect("it says that the copy needs the edit", said, "own settings of a/r1" in said and "restarts" not in said)
        show.edit_copy("a/r1", *store)
        show.stop("a/r1")
        show.start("a/r1")
        show.require("the store is in use", lambda: os.path.exists(os.path.join(show.home("a/r1"), "other", "schedule.db")))
        show.reads("a/r1", "schedule_votes", 1)
        show.changes(show.current.replace(entry("a/r2"), entry("a/r9")))
        show.end("a/r3")
        show.is_back()


@play
def every_address_changes():
    with Show() as show:
        show.back_up("a/r1")
        show.lose_disks(*A)
        show.stop()
        for old, new in zip(A, B):
            show.current = show.current.replace(entry(old), entry(new))
            for name in show.names:
                show.edit_copy(name, entry(old), entry(new))
        show.restore("a/r1")
        show.start(*show.names)
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()
        show.changes(show.current, "--restart")
        show.is_back()


@play
def ports_move_while_a_venue_is_off():
    with Show(nat=True) as show:
        show.stop("v")
        text = show.current
        for name in *A, "a/desk":
            text = text.replace(entry(name), entry(name) + ", workers = 6")
        show.changes(text, "--restart")
        time.sleep(4)
        show.start("v")
        show.is_back()


@play
def hub_moves_while_a_venue_is_off():
    """The venue knows no node that is left, until its copy is brought up to date."""
    hub = B + ["b/receiver", "b/desk"]
    with Show() as show:
        show.stop("v")
        show.changes(show.file(show.names + hub, A))
        for name in hub:
            show.join(name, "a/r1")
        show.changes(show.file(show.names + hub, B, hub="b", top={"catalogue": {"routers": B}}))
        show.wait_until_off(A)
        show.stop(*A, "a/receiver", "a/desk")
        show.desk = "b/desk"
        show.install("v")
        show.start("v")
        show.is_back()


@play
def removed_nodes_stop():
    hub = ["b/r1", "b/r2", "b/receiver", "b/desk"]
    with Show(EDGE + A + hub, top={"catalogue": {"routers": A}}) as show:
        for name in hub:
            show.nodes[name].send_signal(signal.SIGSTOP)
        show.changes(show.file(EDGE + A, A))
        show.grows()
        for name in hub:
            show.nodes[name].send_signal(signal.SIGCONT)
        show.require("each exits with status 2", lambda: all(show.nodes[name].poll() == 2 for name in hub), 40)


run_play()
