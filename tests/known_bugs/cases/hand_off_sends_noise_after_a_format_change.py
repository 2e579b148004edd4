"""A level that is handed on as SRT goes from L24 to L16, with its source, by a reload that `check --from` allows. The receiver rewrites the SDP file.

The taker should go on hearing the tone, after a short break at most. --control's reload changes nothing of the sound.
"""
import array
import math
import re
import time

from connectors_rig import CONTROL, Restarting, SRT, hand_off, needs_ffmpeg, reload_all
from rig import at, expect, finish, give_up, wait_for
from sound_rig import SOUND_OUT, STEREO, control
from twins_rig import HUB, Nodes, hub_keys, venue_keys, whole_text

needs_ffmpeg()

def text(format):
    camera = {"name": "cam1", "sound": {"format": format, "test_tone": True}}
    output = {"name": "out", "initial": "v/cam1", "sound": {"format": format, "rtp": {"to": at(SOUND_OUT), "sdp": "hand-off.sdp"}}}
    return whole_text([venue_keys([camera])], [hub_keys()], [output], delay_ms=400)

class Taker(Restarting):
    samples = b""
    def read(self, output):
        while more := output.buffer.read(9600):
            self.samples += more

def loudness(taker):
    """Of what comes in the next 3 s, in dBFS. The tone is at -21."""
    taker.samples = b""
    time.sleep(3)
    samples = array.array("h", taker.samples)
    return round(10 * math.log10(sum(each * each for each in samples) / len(samples) / 2**30 + 1e-12)) if samples else None

with Nodes(text(STEREO)) as show:
    show.bring_up("v", *HUB)
    time.sleep(2)
    words = ["ffmpeg", "-nostdin", "-v", "error", "-analyzeduration", "500000", "-i", f"srt://{at(SRT)}?mode=listener", "-f", "s16le", "-"]
    with Taker(words) as taker, hand_off(show, f"srt://{at(SRT)}") as unit:
        wait_for(lambda: taker.samples, 25)
        before = loudness(taker)
        control("the tone's level", before, before and abs(before + 21) <= 2)
        if not reload_all(show, text(STEREO if CONTROL else "L16/48000/2")):
            give_up("refused")
        starts = unit.starts
        time.sleep(20)
        after = loudness(taker)
        print("SDP:", re.search("a=rtpmap.*", show.read("hand-off.sdp"))[0].strip(), "; restarts:", unit.starts - starts, "; alarms:", show.alarms())
        expect(f"the tone at {before} dBFS, 20 s after the reload", after, after and abs(after - before) <= 2)
finish()
