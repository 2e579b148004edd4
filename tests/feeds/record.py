"""An output and two cameras are recorded through a cut, a killed router and a cut path, until the recorders are killed."""
import json
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from faults import alarms_of, enter_own_network, expect_alarm, kill_a_router_and_cut_a_path, metrics, not_played
from rig import Camera, Monitor, camera_keys, expect, finish, output_keys, raw_payloads, tai, wait_for
from sound_rig import FRAME, Microphone, noise, sound_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

TEXT = whole_text(
    [venue_keys([camera_keys(0, sound=sound_keys()), camera_keys(1)])], [hub_keys()], [output_keys()], delay_ms=300,
    record=[{"sources": ["out0", "v/cam0", "v/cam1"], "folder": "disk", "port": 6000, "file_minutes": 1, "keep_free_gb": 0},
            {"sources": "out0", "folder": "full", "port": 6100, "keep_free_gb": 1e6}])
PICTURE = 128 * 72 * 2


class Numbered(Camera):
    """Each picture has the number of its frame."""

    def stamp(self, index: int, instant: float) -> int:
        self.payloads = lambda tag, _: raw_payloads(tag, round(instant * 50) % 2**32)
        return int(super().stamp(index, instant))


def recorded(show: Nodes, source: str, size: int, words: str) -> dict[int, bytes]:
    """What ffmpeg finds in a source's files, by the frame that their tags give."""
    frames: dict[int, bytes] = {}
    for file in Path(show.folder, "disk", source).iterdir():
        tags = json.loads(subprocess.check_output([*"ffprobe -v error -show_format -of json".split(), file]))["format"]["tags"]
        data = subprocess.check_output(["ffmpeg", "-v", "error", "-i", file, *words.split(), "-"])
        frames.update({int(tags["FIRST_FRAME"]) + n: data[n * size:(n + 1) * size] for n in range(len(data) // size)})
    return frames


def main(show: Nodes, monitor: Monitor) -> None:
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    wait_for(lambda: sum(each["value"] > 0 for each in metrics(show, "record_frames_total")) == 3, 10)
    expect_alarm(show, "p/out0/record2", "record_failing", "is full")
    lacked, first = not_played(show), round(tai() * 50)
    time.sleep(0.5)
    kill_a_router_and_cut_a_path(show)
    time.sleep(1)
    cut = show.take("p/out0", "v/cam1")["frame"]
    time.sleep(2)
    expect("the cameras' outputs raise nothing", alarms_of(show, "p/iso"), set(alarms_of(show, "p/iso")) <= {"repeats"})
    last = round((tai() - 0.34 - 1) * 50)  # A second before what is on air.
    for children in Path(f"/proc/{show.nodes['h/receiver'].pid}/task").glob("*/children"):
        for child in children.read_text().split():
            os.kill(int(child), signal.SIGKILL)
    excused = not_played(show) - lacked
    show.end("h/receiver")

    for source, changes_at in (("p/out0", cut), ("v/cam0", last), ("v/cam1", first)):
        pictures = recorded(show, source, PICTURE, "-pix_fmt uyvy422 -f rawvideo")
        wrong = [frame - first for frame in range(first, last)
                 if pictures.get(frame) != struct.pack("!II", 7 + (frame >= changes_at), frame % 2**32) * (PICTURE // 8)]
        expect(f"each of {last - first} frames of {source} is its own, but for {excused:g} that the receiver lacked", wrong,
               first < cut < last and len(wrong) <= excused)
    sound = recorded(show, "v/cam0", 6 * FRAME, "-c:a copy -f s24be")
    wrong = [frame - first for frame in range(first, last) if sound.get(frame) != noise()(frame * FRAME, FRAME)]
    expect("so is the camera's sound", wrong, len(wrong) <= 3 * excused)


enter_own_network()
with Nodes(TEXT) as nodes, Monitor() as screen, Numbered(0, 7), Numbered(1, 8), Microphone():
    main(nodes, screen)
finish()
