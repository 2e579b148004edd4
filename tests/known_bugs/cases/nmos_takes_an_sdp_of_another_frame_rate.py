"""A control system connects a JPEG XS input of a show at 50 frames a second to a sender of 25. The SDP file states its rate by
`a=framerate`, which is one of the two ways of ST 2110-22, section 7.4.

nmos.md: an SDP file whose rate is not the camera's is answered 400, and changes nothing. --control states it by `exactframerate`.
"""
from connectors_rig import CONTROL, NOW, Nmos, nmos_keys
from rig import CAMERA, HOST, camera_keys, expect, finish, give_up, output_keys, wait_for
from twins_rig import Nodes, hub_keys, venue_keys, whole_text

FORMAT = "jpeg-xs 1280x720 4:2:2 10-bit"


def sdp(port, rate):
    lines = ["v=0", f"o=- 1 1 IN IP4 {HOST}", "s=camera", "t=0 0", f"m=video {port} RTP/AVP 96", f"c=IN IP4 {HOST}", "b=AS:100000",
             "a=rtpmap:96 jxsv/90000", "a=fmtp:96 packetmode=0; sampling=YCbCr-4:2:2; width=1280; height=720; depth=10; "
             "colorimetry=BT709; TCS=SDR; TP=2110TPW" + f"; exactframerate={rate}" * CONTROL, *[f"a=framerate:{rate}"] * (not CONTROL)]
    return {"transport_file": {"type": "application/sdp", "data": "\r\n".join(lines) + "\r\n"}, **NOW}


with Nodes(whole_text([venue_keys([camera_keys(format=FORMAT)], **nmos_keys())], [hub_keys()], [output_keys(format=FORMAT)])) as show:
    show.start("v")
    gateway = Nmos("receivers")
    if not wait_for(gateway.is_up, 10):
        give_up("the gateway did not start")
    id = gateway.ids()["v/cam0"]
    gateway.must(id, sdp(CAMERA + 1, 50))
    status, _ = gateway.patch(id, sdp(CAMERA + 2, 25))
    port = gateway.get(id, "active")["transport_params"][0]["destination_port"]
    expect(f"400, and the input stays at port {CAMERA + 1}", f"{status}, and port {port}", (status, port) == (400, CAMERA + 1))
finish()
