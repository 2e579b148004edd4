"""A JPEG output, whose frames vary in size as any real camera's do, gains a second destination by a reload.

Both should get the same packets. --control has both in the first file.
"""
import struct

from connectors_rig import CONTROL, reload_all
from rig import Camera, JPEG, MONITOR, at, camera_keys, expect, finish, give_up, jpeg_scan, output_keys, wait_for
from sound_rig import control
from twins_rig import HUB, Nodes, PICTURE_LEGS, Pair, hub_keys, venue_keys, whole_text

def text(count):
    rtp = [{"to": at(MONITOR + 2 * n)} for n in range(count)]
    return whole_text([venue_keys([camera_keys(format=JPEG)])], [hub_keys()], [output_keys(format=JPEG, rtp=rtp)])

def varying(tag, index):
    scan = jpeg_scan(tag, index) + bytes(1500 * (index % 3))
    return [struct.pack("!IBBBB", offset, 1, 50, 32, 18) + (scan + b"\xff\xd9")[offset:offset + 1000] for offset in range(0, len(scan) + 2, 1000)]

with Nodes(text(2 if CONTROL else 1)) as show, Camera(payloads=varying, kind=26), Pair(PICTURE_LEGS) as pair:
    show.bring_up("v", *HUB)
    control("pictures", "on air", wait_for(pair.shows_pictures, 15))
    if not reload_all(show, text(2)):
        give_up("refused")
    compared = pair.watch(2)
    print("last sequence numbers:", [int.from_bytes(tap.packets[-1][1][2:4], "big") for tap in pair.taps])
    control("both get packets", compared, compared.both > 50)
    expect("the same packets at both", compared, compared.differ == 0)
finish()
