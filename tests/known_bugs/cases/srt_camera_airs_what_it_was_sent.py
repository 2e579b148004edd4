"""An SRT camera is made into its format, whatever kind of stream the first flag names. ffmpeg sends it.

--channels=N: eight of ST 302 into a camera of N. --fields: interlaced HEVC. --sd: 720x576 in 4:3.
--slate: a busy picture after a flat one, which must keep to `mbps`. --long-latency: one that holds over 8,192 packets.
"""
import subprocess
import sys
import time

from feeds_rig import SRT_PORT, alarms, metric, srt_show
from rig import MONITOR, at, expect, finish, tai, wait_for
from sound_rig import SOUND_OUT, Listener
from twins_rig import HUB, Nodes, Tap

KIND, _, NUMBER = sys.argv[1][2:].partition("=")
CHANNELS = int(NUMBER or 2)
H264 = "-c:v libx264 -preset ultrafast -tune zerolatency -g 25"
RAW = "raw 128x72 4:2:2 8-bit"
FORMAT, SOURCE = {
    "channels": (RAW, f"color=white:s=320x180 -f lavfi -i aevalsrc=.1|.2|.3|.4|.5|.6|.7|.8:s=48000 {H264} -c:a s302m -strict -2"),
    "fields": (RAW, "color=white:s=640x180:r=50 -c:v libx265 -preset ultrafast -x265-params interlace=tff:keyint=50:log-level=0"),
    "sd": ("jpeg 720x576", f"color=white:s=720x576,setdar=4/3 {H264}"),
    "slate": ("jpeg 128x72", f"testsrc2=s=128x72:r=50,noise=alls=20:allf=t,drawbox=c=gray:t=fill:enable='lt(t,12)' {H264} -qp 10"),
    "long-latency": (RAW, f"color=white:s=320x180 {H264} -muxrate 6M"),
}[KIND]
OPTIONS = "?latency=3000000&pkt_size=188" * (KIND == "long-latency")
TEXT = srt_show(FORMAT, f"L24/48000/{CHANNELS}").replace("mbps = 10", "mbps = 1", KIND == "slate")


def ends(tap):
    return [(when, packet) for when, packet in tap.packets[:] if packet[1] & 0x80 and not packet[0] & 0x10]


with Nodes(TEXT) as show, Tap(MONITOR + 2 * (KIND == "sd")) as pictures, Listener(SOUND_OUT) as sound:
    show.bring_up("v", *HUB)
    wait_for(lambda: "srt_no_call v/cam0" in alarms(show), 20)
    show.spawn(f"ffmpeg -v error -re -f lavfi -i {SOURCE} -t 40 -f mpegts srt://{at(SRT_PORT)}{OPTIONS}".split(), "far.log")
    called = tai()
    expect("it is decoded", "", wait_for(lambda: sum(metric(show, "srt_in_frames_total").values()) > 150, 14))
    if KIND == "channels":
        last = [payload for _, _, payload, _ in sound.packets[:] if any(payload)] or [b""]
        heard = [round(byte / 12.8) for byte in max(last)[:3 * CHANNELS:3]]
        expect("each channel keeps its place", heard, heard == [*range(1, 9), *[0] * (CHANNELS - 8)])
    elif KIND == "fields":
        corners = {packet[-1] for _, packet in ends(pictures)}
        expect("white fills the picture", corners, corners and min(corners) > 200)
    elif KIND == "sd":
        row = subprocess.run([*"timeout 20 ffmpeg -v error -protocol_whitelist file,udp,rtp -analyzeduration 1 -i".split(), show.folder + "/out0.sdp",
                              *"-frames:v 1 -pix_fmt gray -f rawvideo -".split()], capture_output=True).stdout
        expect("white fills the picture", set(row), row and min(row) > 200)
    elif KIND == "slate":
        time.sleep(called + 19 - tai())
        sizes = [sum(map(len, each)) for _, each in sorted(pictures.stamped(called + 12, tai()).items())]
        most = max(sum(sizes[n:n + 50]) for n in range(len(sizes))) * 8e-6
        expect("no second has much over its 1 Mbit/s", most, most < 1.25)
    else:
        time.sleep(3)
        lost = sum(metric(show, "srt_in_dropped_packets_total").values())
        expect("it loses no packet", lost, lost == 0)
finish()
