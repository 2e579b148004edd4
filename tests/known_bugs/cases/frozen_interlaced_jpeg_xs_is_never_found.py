"""A JPEG XS source whose bytes stay the very same is frozen, and with `fallback = true` it counts as lost.

An interlaced camera's frame store freezes, so every codestream is the same. Its encoder goes on writing the timecode into the
boxes of both fields, as RFC 9134 has it. No alarm comes, and the frozen picture stays on air.

With --control the camera is progressive, with the same timecode.
"""
import struct
import time

from essence_rig import CONTROL, INPUTS, Monitors, Show, Source, Sources, conclude, give_up, plain_show, rtp, tai, venue, wait_for

FIELDS = 1 if CONTROL else 2
FORMAT = f"jpeg-xs 256x144{'' if CONTROL else 'i'} 4:2:2 10-bit"


def box(kind, body):
    return struct.pack("!I4s", 8 + len(body), kind) + body


class Encoder(Source):
    is_frozen = False

    def packets(self, frame, fps):
        timecode = bytes([frame // 90000 % 24, frame // 1500 % 60, frame // 25 % 60, frame % 25 + 1])
        boxes = (box(b"jpvs", box(b"jpvi", struct.pack("!IHHH", 2, (FIELDS - 1) << 14 | 1 << 8, 25, 0x8090) + timecode)
                     + box(b"jxpl", bytes(4))) + box(b"colr", struct.pack("!BBBHHHB", 5, 0, 0, 1, 1, 1, 0)))
        head = (struct.pack("!HHHIHHHH", 0xFF10, 0xFF12, 26, 0, 0, 0, 256, 144 // FIELDS) + bytes(12)
                + struct.pack("!HH6B", 0xFF13, 8, 10, 0x11, 10, 0x21, 10, 0x21))
        body = boxes + head + b"%012d" % (0 if self.is_frozen else frame) * 300 + b"\xff\x11"
        for field in range(FIELDS):
            for index, start in enumerate(range(0, len(body), 1400)):
                is_last, self.sequence = start + 1400 >= len(body), self.sequence + 1
                word = 1 << 31 | is_last << 29 | (FIELDS - 1) * (2 + field) << 27 | frame % 32 << 22 | index
                yield 0.1 + field / 2, rtp(struct.pack("!I", word) + body[start:start + 1400], self.sequence,
                                           frame * 3600 + field * 1800, self.ssrc, is_last, 96)


camera, monitors = Encoder("cam", "jpeg-xs", 1, INPUTS, ["v"]), Monitors(25)
KEYS = plain_show([venue("v", [{"name": "cam", "rtp": camera.rtp, "format": FORMAT, "watch": {"frozen_ms": 2000, "fallback": True}}])],
                  [{"name": "out", "format": FORMAT, "initial": "v/cam", "fallback": "black", "rtp": {"to": monitors.to("out")}}],
                  video={"mbps": 8, "fps": "25"})


def is_on_air():
    monitors.collect()
    packets = [packet for arrival, packet in monitors.packets["out"] if arrival > tai() - 1]
    return len(packets) > 50 and not any(packet[0] & 0x10 for packet in packets)


with Sources([camera], 25) as sources, monitors, Show(KEYS) as show:
    show.bring_up()
    if not wait_for(is_on_air, 15) or show.output("p/out")["program"] != ["v/cam"]:
        give_up(f"the camera did not air: {show.alarms()}")
    sources.set("cam", is_frozen=True)
    time.sleep(12)
    kinds, program = show.alarm_kinds(), show.output("p/out")["program"]
    conclude("source_frozen" in kinds and program == ["still/black"],
             f"12 s after the freeze, with frozen_ms = 2000, the output is on {program[0]}, and the alarms are {kinds}")
