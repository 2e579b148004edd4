"""A show file's two hand-offs, with ffmpeg at each far end: JPEG XS untouched, and raw video as H.264."""
import os
import random
import signal
import struct
import subprocess
import time
from pathlib import Path

from faults import alarms_of, enter_own_network, expect_alarm, kill_a_router_and_cut_a_path, metrics, not_played
from rig import Camera, at, camera_keys, expect, finish, output_keys, wait_for
from sound_rig import FRAME, STEREO, Microphone, noise, sound_keys
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

JPEG_XS = "jpeg-xs 256x144 4:2:2 10-bit"
PASSPHRASE = "open;se$ame'now"
UNTOUCHED, ENCODED = "p/out0/$(rights) holder", "p/out1/web"
SENT: dict[bytes, int] = {}  # Each codestream -> its count of frames.


def jpeg_xs_payloads(_tag: int, index: int) -> list[bytes]:
    """RFC 9134. The headers are true, and noise stands for the slices."""
    rest = (struct.pack("!HH6B", 0xFF13, 8, 10, 0x11, 10, 0x21, 10, 0x21)
            + random.Random(index).randbytes(20_000).replace(b"\xff", b"\0") + b"\xff\x11")
    codestream = struct.pack("!5HI4H12x", 0xFF10, 0xFF50, 2, 0xFF12, 26, 34 + len(rest), 0, 0, 256, 144) + rest
    SENT[codestream] = index
    parts = [codestream[start:start + 1300] for start in range(0, len(codestream), 1300)]
    return [struct.pack("!I", 1 << 31 | (n == len(parts) - 1) << 29 | index % 32 << 22 | n) + part
            for n, part in enumerate(parts)]


def show_text(with_encoded: bool) -> str:
    untouched = {"name": "$(rights) holder", "port": 6100, "url": f"srt://{at(9000)}?latency=300000",
                 "passphrase_file": "passphrase"}
    encoded = {"name": "web", "port": 6200, "url": f"srt://{at(9001)}?mode=listener", "mbps": 1}
    return str(whole_text(
        [venue_keys([camera_keys(0, JPEG_XS, sound=sound_keys()), camera_keys(1)])], [hub_keys()],
        [output_keys(0, JPEG_XS, sound={"format": STEREO}, hand_off=untouched),
         output_keys(1, sound={"format": STEREO, "initial": "v/cam0"}, hand_off=[encoded] * with_encoded)],
        delay_ms=400))


def far_end(show: Nodes, url: str, outputs: str) -> "subprocess.Popen[bytes]":
    """An ffmpeg before 8.1 does not know JPEG XS. It leaves each unit's header in, and must not guess for long."""
    process: subprocess.Popen[bytes] = show.spawn(
        [*"ffmpeg -v error -y -analyzeduration 300000 -max_probe_packets 1 -i".split(), url, *outputs.split()], "far.log")
    return process


def words_of(pid: int) -> str:
    return Path(f"/proc/{pid}/cmdline").read_text()


def pid_of(show: Nodes, video: str) -> int:
    """Of the receiver's hand-off that has that `video`, or 0."""
    tasks = Path(f"/proc/{show.nodes['h/receiver'].pid}/task").glob("*/children")
    return next((pid for task in tasks for pid in map(int, task.read_text().split()) if video in words_of(pid)), 0)


def check_untouched(show: Nodes, excused: float) -> None:
    units = Path(show.folder, "pictures").read_bytes().split(b"\xff\x11")[:-1]
    frames = [SENT.get(unit[30 if unit[4:8] == b"jxes" else 0:] + b"\xff\x11") for unit in units]
    expect("six seconds of the camera's own codestreams", f"{len(frames)}, and {frames.count(None)} others",
           len(frames) >= 299 and None not in frames)
    breaks = sum(after != (before or 0) + 1 for before, after in zip(frames, frames[1:]))
    expect(f"each follows the last, but for the {excused:g} that the receiver lacked", breaks, breaks <= 2 * excused)

    heard, table, size = Path(show.folder, "sound").read_bytes(), noise()(0, 2 * 65521), 6 * FRAME
    places = [table.find(heard[n * size:(n + 1) * size]) for n in range(len(frames))]
    leads = [(place // 6 - FRAME * (frame or 0)) % 65521 if place >= 0 else -1 for frame, place in zip(frames, places)]
    usual = max(leads, key=leads.count)
    expect("each has the microphone's samples, bit for bit and in step", f"{leads.count(usual)} of {len(leads)}",
           usual >= 0 and len(leads) - leads.count(usual) <= 2 * excused)


def main(show: Nodes) -> None:
    Path(show.folder, "passphrase").touch(0o600)
    Path(show.folder, "passphrase").write_text(PASSPHRASE + "\n")
    wrong = far_end(show, f"srt://{at(9000)}?mode=listener&passphrase=another-one", "-f null -")
    show.bring_up("v", *HUB)
    first_pid = wait_for(lambda: pid_of(show, "jpeg-xs"), 10)
    show.reload(show_text(with_encoded=True))
    expect_alarm(show, UNTOUCHED, "hand_off_no_taker", "does not have the same passphrase")
    expect_alarm(show, ENCODED, "hand_off_no_taker", f"nobody calls {at(9001)}")
    wrong.kill()
    wrong.wait()

    lacked = not_played(show)
    takers = [far_end(show, f"srt://{at(9000)}?mode=listener&passphrase={PASSPHRASE}",
                      "-copy_unknown -copyinkf -map 0:0 -t 6 -c copy -f data pictures -map 0:1 -t 6 -f s24be sound"),
              far_end(show, f"srt://{at(9001)}", "-t 6 -fps_mode passthrough -f framecrc decoded")]
    expect("both have a taker", "", wait_for(lambda: sum(each["value"] for each in metrics(show, "hand_off_has_taker")) == 2, 10))
    time.sleep(1)
    kill_a_router_and_cut_a_path(show)
    expect("the faults are felt", "", wait_for(lambda: {"peer_down", "path_down"} <= alarms_of(show).keys(), 10))
    expect("the takers get all that they came for", show.read("far.log")[-300:], [each.wait(20) for each in takers] == [0, 0])
    check_untouched(show, not_played(show) - lacked)
    streams = [line[0] for line in show.read("decoded").splitlines()]
    expect("six seconds of H.264 and AAC", f"{streams.count('0')} pictures, {streams.count('1')} frames of sound",
           streams.count("0") >= 298 and streams.count("1") >= 278)

    expect("adding one hand-off did not restart the other", "", pid_of(show, "jpeg-xs") == first_pid)
    told = show.log("h/receiver") + str(show.api("/v1/status")) + words_of(first_pid)
    expect("the passphrase is in no log, status or command", "", PASSPHRASE[:8] not in told)

    expect_alarm(show, UNTOUCHED, "hand_off_no_taker", at(9000))
    os.kill(first_pid, signal.SIGKILL)
    expect_alarm(show, UNTOUCHED, "sidecar_down", "signal 9")
    taker = far_end(show, f"srt://{at(9000)}?mode=listener&passphrase={PASSPHRASE}", "-map 0:1 -t 0.5 -f null -")
    expect("it is started again, and calls again", "", taker.wait(20) == 0)

    pids = [pid_of(show, video) for video in ("jpeg-xs", "h264")]
    show.end("h/receiver")
    expect("neither outlives a killed receiver", pids,
           all(pids) and wait_for(lambda: not any(os.path.exists(f"/proc/{pid}/exe") for pid in pids), 5))


enter_own_network()
with Nodes(show_text(with_encoded=False)) as nodes, Camera(payloads=jpeg_xs_payloads), Camera(1, tag=5), Microphone():
    main(nodes)
finish()
