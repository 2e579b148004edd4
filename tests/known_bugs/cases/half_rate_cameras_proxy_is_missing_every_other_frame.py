"""A `half_rate` camera has its encoder's second stream as its `proxy`, at the same 25 frames a second. Half of its tiles are missing.
With --control it has no proxy stream, and the gateway makes the tiles.
"""
from feeds_rig import CONTROL, Show, alarms
from rig import CAMERA, Camera, JPEG, Monitor, at, camera_keys, expect, finish, jpeg_payloads, output_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text

proxy = {} if CONTROL else {"proxy": {"rtp": at(CAMERA + 4), "format": JPEG}}
TEXT = whole_text([venue_keys([camera_keys(half_rate=True, **proxy)])], [hub_keys()], [output_keys()], delay_ms=400)
with Show(TEXT) as show, Monitor() as monitor, Camera(fps=25), Camera(4, 2, 25, jpeg_payloads, 26):
    show.bring_up("v", *HUB)
    monitor.wait_on_air()
    count = show.tiles("v/cam0", 8)
    expect("nearly 400 tiles with a picture in 8 s", f"{count}; alarms {sorted(alarms(show))}", count > 280)
finish()
