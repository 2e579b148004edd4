"""Plays one row of docs/recovery.md, or one forced move of docs/moves.md. The first argument names it."""
import contextlib
import os
import pathlib
import shutil
import time

from manual_rig import A, B, EDGE, Show, play, run_play
from seats_rig import expect, routers

HUB_B = B + ["b/receiver", "b/desk"]


def reboot(show, router):
    """Its machine loses the note in memory that vouches for its store."""
    for note in pathlib.Path("/dev/shm").glob("framelock-store-*"):
        with contextlib.suppress(OSError):
            if os.fsencode(show.home(router)) + b"/" in note.read_bytes():
                note.unlink()


@play
def one_router_disk_and_machine():
    with Show() as show:
        show.end("a/r1")
        show.is_back()
        show.start("a/r1")
        show.reads("a/r1", "schedule_votes", 1)
        show.lose_disks("a/r2")
        show.is_back()
        show.start("a/r2")
        show.reads("a/r2", "schedule_votes", 1)
        show.reads("a/r2", "as_run_copying", 0)
        for name in "a/r3", "v", "a/receiver", "a/desk":
            show.end(name)
            shutil.rmtree(show.home(name))
            show.join(name, "a/r1")
            show.is_back()
        show.grows()


@play
def two_routers_and_the_power():
    with Show() as show:
        show.end("a/r1", "a/r2")
        show.require("outputs repeat", lambda: not show.air.showing())
        show.start("a/r2")
        show.is_back()
        show.start("a/r1")
        show.reads("a/r1", "schedule_votes", 1)
        show.end()
        show.start(*EDGE, *A)
        show.is_back()
        show.end()
        show.start(*EDGE, "a/r1", "a/r3")
        show.is_back()


@play
def two_routers_that_cannot_prove_it():
    with Show() as show:
        show.end("a/r1")
        time.sleep(14)
        show.end("a/r2", "a/r3")
        show.start("a/r1", "a/r2")
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()


@play
def two_routers_and_a_silent_desk():
    with Show(EDGE + A + ["b/desk"]) as show:
        show.end()
        show.start(*EDGE, "a/r1", "a/r2")
        show.raises("start_needs_order")
        show.start("b/desk")
        show.is_back()
        show.end("b/desk")
        show.end("a/r1")
        show.start("a/r1")
        show.is_back()
        show.end("a/r2")
        reboot(show, "a/r2")
        show.start("a/r2")
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()


@play
def two_disks():
    with Show() as show:
        time.sleep(1)
        show.lose_disks("a/r1", "a/r2")
        show.start("a/r1", "a/r2")
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()
        show.grows()


@play
def three_disks():
    with Show() as show:
        show.lose_disks(*A)
        show.start(*A)
        show.raises("start_needs_order")
        show.does("start", "p")
        show.airs("v/cam0")
        show.grows()


@play
def disks_that_turn_up_after_an_order():
    with Show() as show:
        show.end(*A)
        for name in A:
            os.rename(show.store(name), show.store(name) + ".away")
        show.start(*A)
        show.raises("start_needs_order")
        show.does("start", "p")
        show.cut("p/out0", "v/cam1")
        show.end(*A)
        for name in A[:2]:
            shutil.rmtree(show.store(name))
            os.rename(show.store(name) + ".away", show.store(name))
        show.start(*A)
        show.raises("start_needs_order")
        show.stop("a/r3")
        shutil.rmtree(show.store("a/r3"))
        show.start("a/r3")
        time.sleep(2)
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()


@play
def every_disk_of_the_hub():
    with Show() as show:
        show.lose_disks(*A, "a/desk", "a/receiver")
        show.start(*A, "a/desk", "a/receiver")
        show.raises("no_version")
        advice = str(show.alarms())
        expect("the alarm names the cure", advice[:400], "--start-catalogue" in advice and "--new" not in advice)
        show.does("apply", "show.toml", "--force", "--start-catalogue")
        show.does("start", "p")
        show.airs("v/cam0")
        show.grows()


@play
def snapshots():
    def roll_back(name):
        """In place, so that it does not pass for a copy."""
        for file in os.listdir(show.store(name)):
            if file.endswith("-wal"):
                os.remove(os.path.join(show.store(name), file))
        shutil.copyfile(show.home(name) + ".db", os.path.join(show.store(name), "schedule.db"))

    with Show() as show:
        show.stop(*A)
        for name in A:
            shutil.copyfile(os.path.join(show.store(name), "schedule.db"), show.home(name) + ".db")
        show.start(*A)
        show.is_back()
        show.cut("p/out0", "v/cam1")
        show.stop(*A)
        roll_back("a/r1")
        show.start(*A)
        show.airs("v/cam1")
        show.stop(*A)
        for name in A:
            roll_back(name)
        show.start(*A)
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()


@play
def dead_hub_that_had_everything():
    """The catalogue, most timekeepers, the receiver and the first desk. The new hub then outlasts a power cut."""
    with Show(EDGE + A + HUB_B) as show:
        show.end(*A, "a/receiver", "a/desk")
        show.desk = "b/desk"
        time.sleep(2)
        show.changes(show.file(show.names, B, hub="b"), "--force")
        show.airs("v/cam0")
        show.grows()
        show.end()
        show.start("v", *HUB_B)
        show.airs("v/cam4")


@play
def dead_hub_and_routers_that_are_new():
    with Show() as show:
        show.end(*A)
        text = show.file(EDGE + A + B, B)
        show.write(text)
        show.start(*B)
        time.sleep(2)
        show.changes(text, "--force")
        show.airs("v/cam0")
        show.grows()


@play
def two_dead_routers_and_two_that_are_new():
    with Show() as show:
        time.sleep(1)
        show.end("a/r1", "a/r2")
        seats = routers("a", 3, 4, 5)
        text = show.file(EDGE + seats, seats, top={"catalogue": {"routers": seats}})
        show.write(text)
        show.start("a/r4", "a/r5")
        time.sleep(2)
        show.changes(text, "--force", "--restart")
        show.is_back()
        show.grows()


def move_after_a_backup(show):
    show.back_up("a/r1")
    show.changes(show.file(show.names, B))
    show.wait_until_off(A)


@play
def backup_from_before_a_move_in_the_old_hub():
    with Show(EDGE + A + B, top={"catalogue": {"routers": B}}) as show:
        move_after_a_backup(show)
        show.end(*B)
        show.stop("a/r1")
        show.restore("a/r1")
        show.start("a/r1")
        time.sleep(3)
        show.changes(show.file(show.names, A), "--force")
        show.is_back()


def restore_after_a_move(onto):
    with Show(EDGE + A + B, top={"catalogue": {"routers": B}}) as show:
        move_after_a_backup(show)
        show.lose_disks(*B)
        show.stop("a/r1")
        show.restore(onto)
        show.start("a/r1", *B)
        time.sleep(3)
        show.end(onto)
        show.start(onto)
        show.raises("start_needs_order")
        show.does("start", "p")
        show.is_back()


@play
def backup_from_before_a_move_on_its_own_router():
    restore_after_a_move("a/r1")


@play
def backup_from_before_a_move_in_the_new_hub():
    restore_after_a_move("b/r1")


@play
def backup_from_before_a_new_key_with_no_desk():
    with Show() as show:
        show.back_up("a/r1")
        show.does("secrets", "show.toml", "--new-key")
        for name, process in show.nodes.items():
            bundle = os.path.join("secrets", name + ".bundle")
            shutil.copy(os.path.join(show.engineers, bundle), os.path.join(show.home(name), bundle))
            show.does("reload", str(process.pid))
        show.does("apply", "show.toml")
        show.lose_disks(*A, "a/desk")
        show.restore("a/r1")
        show.start(*A, "a/desk")
        show.raises("no_version")
        show.does("apply", "show.toml", "--force", "--start-catalogue")
        show.does("start", "p")
        show.is_back()


run_play()
