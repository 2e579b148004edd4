"""One run: puts the show on air, lets the operators and the faults loose, and gathers the record."""

import itertools
import multiprocessing
import os
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import audio
import video
from cluster import Cluster
from faults import Gremlin
from guests import Doorman
from operators import PANEL_OUTPUTS, Gallery, open_gallery
from record import Record, frame_now
from relay import RELAY_SHARES, Relay
from show import COLD_CAMERAS, DELAY_MS, DESKS, NODES, SLACK_MS, Show
from stalls import STALL_S, merged, outrank_other_programs, watch_core, watch_disk

SCOPES = {"anna": "--production=*", "bob": "--production=*", "director": "--production=*",
          "homebody": "--production=home", "viewer": "--view-only"}


def start(work: Callable[..., None], *arguments: object) -> Connection:
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=work, args=(theirs, *arguments), daemon=True).start()
    theirs.close()
    return ours


def finish(helper: Connection) -> Any:
    helper.send(None)
    return helper.recv()


def play(program: Path, folder: Path, seed: int, short: bool) -> Record:
    outrank_other_programs()
    show = Show(seed, short)
    cluster = Cluster(program, folder, show)
    gallery = Gallery(show, {name: cluster.command("token", "add", name, scope) for name, scope in SCOPES.items()})
    cluster.install()
    relay = Relay(show)
    network = [start(relay.run, share) for share in range(RELAY_SHARES)]
    cameras, monitors = start(video.cameras, show), start(video.monitors, show)
    speakers = start(audio.speakers, show)
    watchers = [start(watch_core, core) for core in os.sched_getaffinity(0)]
    disk_watcher = start(watch_disk, folder / "disk-probe")
    gremlin = Gremlin(cluster, gallery, network, cameras)
    doorman = Doorman(cluster, gallery)
    try:
        cluster.start(NODES)
        cluster.found()
        if not monitors.poll(30):
            raise TimeoutError(f"the show was not on air within 30 s\n{cluster.last_words()}")
        monitors.recv()
        time.sleep(1)
        _, stated = gallery.call("viewer", DESKS[0], "show")
        first = frame_now()
        open_gallery(gallery, [] if short else PANEL_OUTPUTS)
        if not short:
            gallery.spawn(doorman.admit_guests)
            gallery.spawn(doorman.try_tokens)
        gremlin.play(short)
        gallery.close()
        last = frame_now()
        time.sleep(1)
    finally:
        cluster.kill_all()
    playout_s = {output["name"]: {receiver: ms / 1000 for receiver, ms in output["playout_ms"].items()}
                 for production in stated["productions"] for output in production["outputs"]}
    stops = [stop for watcher in watchers for stop in finish(watcher)]
    core_stalls = merged([(since, to) for since, to in stops if to - since > STALL_S])
    short_stops = merged([(since, to) for since, to in stops if to - since <= STALL_S])
    relay_stalls, late_notes = zip(*map(finish, network))
    stalls = merged([*core_stalls, *finish(cameras), *itertools.chain(*relay_stalls)])
    return Record(first, last, show.initial, {name: ms / 1000 for name, ms in DELAY_MS.items()}, playout_s,
                  finish(monitors), gallery.exchanges, gremlin.faults, gremlin.as_runs, stalls, core_stalls,
                  merged(stalls + finish(disk_watcher)), merged([*itertools.chain(*late_notes)]), cluster.deaths,
                  {camera: show.way_s(camera) for camera in COLD_CAMERAS}, 0 if show.leases else SLACK_MS / 1000,
                  show.with_sound, finish(speakers), doorman.guests, gremlin.replacing_secret, short_stops,
                  {desk: show.desk_way_s(desk) for desk in DESKS})
