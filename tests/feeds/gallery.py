"""ffmpeg is a camera at half the rate, which goes black and silent. Its output has a follower, and a spare input is idle."""
import time

from faults import alarms_of, enter_own_network, kill_a_router_and_cut_a_path
from rig import CAMERA, JPEG, NOISE, Monitor, at, camera_keys, expect, finish, output_keys, wait_for
from sound_rig import STEREO
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

WATCH = {"black_ms": 300, "frozen_ms": 2000, "silent_ms": 300, "fallback": True}
TEXT = 'stills = ["black"]\n' + whole_text(
    [venue_keys([camera_keys(0, JPEG, True, half_rate=True, watch=WATCH, sound={"format": STEREO, "rtp": at(CAMERA + 4)}),
                 camera_keys(2, JPEG)])], [hub_keys()],
    [output_keys(0, JPEG), {"name": "clean", "format": JPEG, "follows": "out0"}],
    delay_ms=300, fallback="bars", fallback_after_ms=500)
DARK = "enable='between(t,5,8)'"


def programs(show: Nodes) -> list[str]:
    return [output["program"][0] for output in show.api("/v1/outputs")["outputs"]]


def main(show: Nodes, monitor: Monitor) -> None:
    show.bring_up("v", *HUB)
    show.spawn(f"ffmpeg -v error -re -f lavfi -i testsrc2=s=256x144:r=25,drawbox=c=black:t=fill:{DARK} "
               f"-c:v mjpeg -pix_fmt yuvj420p -huffman default -f rtp rtp://{at(CAMERA)}".split(), "far.log")
    show.spawn(f"ffmpeg -v error -re -f lavfi -i sine=r=48000:samples_per_frame=192,volume=0:{DARK} "
               f"-ac 2 -c:a pcm_s24be -f rtp rtp://{at(CAMERA + 4)}".split(), "far.log")
    monitor.wait_on_air()
    kill_a_router_and_cut_a_path(show)
    monitor.seen()
    time.sleep(2)
    seen = monitor.seen()
    expect("25 pictures a second are 50 frames, and no repeats", seen, len(seen.fresh) >= 100 - NOISE)

    alarms = wait_for(lambda: {"source_black", "source_silent"} <= set(found := alarms_of(show, "v/cam0")) and found, 6)
    expect("black and silence are named, and nothing of its rate", alarms,
           alarms and "counts as lost" in alarms["source_black"] and "rtp_rate" not in alarms)
    expect("both outputs fall back", "", wait_for(lambda: programs(show) == ["still/bars"] * 2, 5))
    for source in ("still/black", "v/cam0"):
        wait_for(lambda: source != "v/cam0" or "no_signal" not in alarms_of(show, "v/cam0"), 5)
        answer = show.take("p/out0", source)
        expect(f"both go to {source}", answer, not answer.get("warnings") and wait_for(lambda: programs(show) == [source] * 2, 3))
    expect("the spare input has raised nothing", "", "v/cam2" not in show.log("v"))


enter_own_network()
with Nodes(TEXT) as nodes, Monitor() as screen:
    main(nodes, screen)
finish()
