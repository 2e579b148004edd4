"""Two cameras come as SRT from ffmpeg, with a flash and a beep each second: HEVC that calls, and H.264 that listens."""
import subprocess
import time
from pathlib import Path

from faults import alarms_of, enter_own_network, expect_alarm, kill_a_router_and_cut_a_path
from rig import CAMERA, JPEG, MONITOR, at, camera_keys, expect, finish, output_keys, tai, wait_for
from sound_rig import SOUND_OUT, STEREO, Listener, sound_keys
from twins_rig import HUB, Nodes, Tap, hub_keys, venue_keys, whole_text

PASSPHRASE = "open;se$ame'now"
DRONE = f"srt://{at(9000)}?passphrase={PASSPHRASE}"
FLASH = "color=black:s=320x240:r=25,drawbox=c=white:t=fill:enable='lt(mod(t,1),0.19)'"
BEEP = "aevalsrc='if(lt(mod(t,1),0.2),0.5*cos(2*PI*1000*t),0)':s=44100"
TEXT = whole_text(
    [venue_keys([camera_keys(0, late_ms=900, sound=sound_keys(),
                             srt={"url": f"srt://{at(9000)}?mode=listener", "passphrase_file": "passphrase"}),
                 camera_keys(1, JPEG, rtp=at(CAMERA + 6), late_ms=500, srt={"url": f"srt://{at(9001)}"})])], [hub_keys()],
    [output_keys(0, sound={"format": STEREO, "rtp": {"to": at(SOUND_OUT)}}), output_keys(1, JPEG)], delay_ms=300)


def encoder(show: Nodes, codec: str, url: str) -> "subprocess.Popen[bytes]":
    process: subprocess.Popen[bytes] = show.spawn(
        ["ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", FLASH, "-re", "-f", "lavfi", "-i", BEEP, "-c:v", codec,
         *"-preset ultrafast -tune zerolatency -g 25 -c:a aac -f mpegts".split(), url], "far.log")
    return process


def new_pictures(tap: Tap, start: float) -> dict[int, bytes]:
    """Timestamp -> one packet of each picture that is no repeat."""
    return {stamp: min(packets) for stamp, packets in tap.stamped(start, tai()).items() if not min(packets)[0] & 0x10}


def is_on_air(tap: Tap) -> bool:
    return len(new_pictures(tap, tai() - 1)) >= 48


def check_lip_sync(pictures: Tap, sound: Listener, start: float) -> None:
    # The last line's middle is white in a flash, and its end is beside a picture of 4:3.
    rows = [(stamp, packet[-127] > 200, packet[-1]) for stamp, packet in new_pictures(pictures, start).items()]
    expect("the picture keeps its shape, on black", {row[2] for row in rows}, {row[2] for row in rows} == {16})
    flashes = [now[0] for before, now in zip(rows, rows[1:]) if now[1] and not before[1] and now[0] - before[0] == 1800]
    loud = [stamp for _, stamp, payload, _ in sound.packets[:] if any(0x20 < byte < 0xE0 for byte in payload[::6])]
    leads = [min((ms for stamp in loud if abs(ms := ((15 * stamp - 8 * flash + 2**31) % 2**32 - 2**31) / 720) < 400), default=999)
             for flash in flashes[:-1]]
    expect("each beep is within a period of its flash", leads, len(leads) >= 2 and max(map(abs, leads)) <= 20)


def main(show: Nodes, drone: Tap, guest: Tap, sound: Listener) -> None:
    Path(show.folder, "passphrase").touch(0o600)
    Path(show.folder, "passphrase").write_text(PASSPHRASE)
    encoder(show, "libx264", f"srt://{at(9001)}?mode=listener")
    show.bring_up("v", *HUB)
    expect_alarm(show, "v/cam0", "srt_no_call", "nobody with its passphrase calls")
    junk = show.spawn([*"ffmpeg -v quiet -re -f lavfi -i sine -f mpegts".split(), DRONE], "far.log")
    expect("H.264 airs as JPEG", "", wait_for(lambda: is_on_air(guest), 20))
    expect_alarm(show, "v/cam0", "srt_undecoded", "H.264 or HEVC")
    junk.kill()

    expect_alarm(show, "v/cam0", "srt_no_call", "nobody with its passphrase calls")
    called = tai()
    encoder(show, "libx265", DRONE)
    is_aired = wait_for(lambda: is_on_air(drone), 20)
    expect("the next call's HEVC airs as raw video", f"whole for a second after {tai() - called:.1f} s", is_aired)
    start = tai()
    kill_a_router_and_cut_a_path(show)
    time.sleep(5)
    counts = [len(new_pictures(tap, start)) for tap in (drone, guest)]
    expect("both go on at the show's rate", counts, min(counts) >= 242)
    check_lip_sync(drone, sound, start)
    expect("their alarms have ended", alarms_of(show, "v/cam"), not any("srt" in kind for kind in alarms_of(show, "v/cam")))
    show.api("/v1/takes", {"changes": {"p/out0": ["v/cam0"], "p/out1": ["v/cam1"]}})
    wait_for(show.cuts, 10)
    names = sorted(cut["cameras"][0] for cut in show.cuts())
    expect("the log says how late each is", names, names == ["v/cam0 [900 ms late]", "v/cam1 [500 ms late]"])
    expect("the passphrase is in no log or status", "", PASSPHRASE[:8] not in show.log("v") + str(show.api("/v1/status")))


enter_own_network()
with Nodes(TEXT) as nodes, Tap(MONITOR) as first, Tap(MONITOR + 2) as second, Listener(SOUND_OUT) as listener:
    main(nodes, first, second, listener)
finish()
