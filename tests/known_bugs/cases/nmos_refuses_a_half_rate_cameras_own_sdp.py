"""NMOS refuses an SDP file whose rate is "not the camera's". A `half_rate` camera in a show of 50 sends 25. Its own file gets 400,
and the input advertises 50, so a control system cannot connect it. With --control the camera and its file have the full rate.
"""
from feeds_rig import CONTROL, Show
from rig import CAMERA, HOST, at, camera_keys, expect, finish, output_keys
from twins_rig import HUB, hub_keys, venue_keys, whole_text
from control_rig import NMOS, Nmos, request

FPS = 50 if CONTROL else 25
SDP = (f"v=0\r\no=- 1 1 IN IP4 {HOST}\r\ns=cam\r\nt=0 0\r\nm=video {CAMERA + 4} RTP/AVP 96\r\nc=IN IP4 {HOST}\r\na=rtpmap:96 raw/90000\r\n"
       f"a=fmtp:96 sampling=YCbCr-4:2:2; width=128; height=72; exactframerate={FPS}; depth=8; colorimetry=BT601\r\n")
TEXT = whole_text([venue_keys([camera_keys(half_rate=not CONTROL)], nmos={"listen": at(NMOS)})], [hub_keys()], [output_keys()], delay_ms=400)
with Show(TEXT) as show:
    show.bring_up("v", *HUB)
    status, answer = Nmos("receivers").patch("v/cam0", transport_file={"type": "application/sdp", "data": SDP})
    expect("the camera's own file is accepted", (status, answer.get("error")), status == 200)
    caps = request(NMOS, "GET", "/x-nmos/node/v1.3/receivers")[1][0]["caps"]["constraint_sets"]
    rates = [rate["numerator"] / rate.get("denominator", 1) for each in caps for rate in each["urn:x-nmos:cap:format:grain_rate"]["enum"]]
    expect(f"the input says that it takes {FPS}", rates, FPS in rates)
finish()
