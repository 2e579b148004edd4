"""A pause of a free sound costs at most half a second more than itself. Its encoder keeps its SSRC and ports, and counts packets and
samples from 0 at each start. After a run of 12 s it restarts. With two legs, all that it sends for the next 12 s is dropped as second copies.

With --control the input has one leg.
"""
import time

from feeds_rig import CONTROL, Show, alarms
from rig import Camera, camera_keys, expect, finish, output_keys, tai
from sound_rig import BLUE, Ear, Leg, Microphone, SOUND_IN, control, is_tone, level_keys, sound_keys, tone, two_legs
from twins_rig import HUB, hub_keys, venue_keys, whole_text


class FromZero(Microphone):
    def __init__(self):
        super().__init__(tone(), legs=[Leg(SOUND_IN), Leg(SOUND_IN + 1, BLUE)])
        self.sequence, self.zero = -1, None

    def stamp(self, first):
        self.zero = self.zero or first
        return first - self.zero


TEXT = whole_text([venue_keys([camera_keys(sound=sound_keys(free=True, **({} if CONTROL else two_legs(SOUND_IN))))])], [hub_keys()],
                  [output_keys(sound=level_keys())], delay_ms=400)
with Show(TEXT) as show, Camera(), Ear() as ear:
    show.bring_up("v", *HUB)
    time.sleep(1)
    with FromZero():
        time.sleep(12)
        first = tai() - 4, tai() - 1
    time.sleep(1)
    with FromZero():
        start = tai()
        time.sleep(8)
        standing = [text for kind, text in alarms(show).items() if kind.startswith("rtp_no")]
        time.sleep(8)
        heard = ear.heard(start, tai(), is_tone)
    control("the first run", before := ear.heard(*first, is_tone), before.right > 2000)
    expect("at most 2 s of silence after the restart", f"{heard}; {standing}", heard.silent <= 2000)
finish()
