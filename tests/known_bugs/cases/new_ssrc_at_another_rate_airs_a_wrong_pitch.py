"""A free sound goes to 44.1 kHz under a new SSRC, and its timestamps run on. The new feed inherits the verdict on the old rate, and airs the wrong pitch. --control keeps 48 kHz."""
import sys
import time

from rig import expect, finish, tai
from sound_rig import Microphone, is_tone, on_air, settle, sound_keys, tone

RATE = 48000 if "--control" in sys.argv else 44100
SIGNAL = tone(RATE)


class Changing(Microphone):
    is_due = False

    def make(self, now):
        if self.is_due:
            first = self.next * RATE // 48000
            self.is_due, self.skew, self.next, self.rate, self.signal, self.ssrc = False, self.next - first, first, RATE, SIGNAL, self.ssrc + 1
        return super().make(now)


with on_air(sound=sound_keys(free=True)) as show, Changing(tone()) as microphone:
    settle(show, is_tone)
    time.sleep(2)
    start, microphone.is_due = tai(), True
    heard = show.ear.heard(start, start + 4, is_tone)
    expect("no wrong sound", heard, heard.wrong <= 20)
finish()
