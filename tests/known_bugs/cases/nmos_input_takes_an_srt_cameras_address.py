"""An NMOS input may be connected to the address of a camera that comes as SRT.

The show file would be refused for that. NMOS answers 200, and the camera that was on air goes dark. It is tried with
the SRT camera's `rtp`, and with its SRT listener. With --control the address is that of an RTP camera, and gets 400.
"""
import time

from control_rig import CONTROL, Cluster, NMOS, Nmos, text_of
from rig import CAMERA, Camera, JPEG, Monitor, at, camera_keys, expect, finish, output_keys

drone = {"name": "drone", "srt": {"url": f"srt://{at(CAMERA + 8)}?mode=listener"}, "format": JPEG, "mbps": 10,
         "late_ms": 900, "rtp": at(CAMERA + 6)}
text = text_of([{"name": "p", "output": [output_keys(0)]}],
               [{"name": "v", "camera": [camera_keys(0), camera_keys(1), drone], "nmos": {"listen": at(NMOS)}}])
with Cluster(text) as show, Camera(0, 1), Monitor(0) as monitor:
    inputs = Nmos("receivers")
    for port in [CAMERA + 1] if CONTROL else [CAMERA + 6, CAMERA + 8]:
        monitor.wait_on_air()
        status = inputs.patch("v/cam0", [{"destination_port": port}])[0]
        time.sleep(1)
        monitor.seen()
        time.sleep(1)
        expect(f"port {port} is another camera's, so 400", f"{status}; then {monitor.seen()}; {show.alarms().get('rtp_socket')}", status == 400)
        inputs.patch("v/cam0", [{"destination_port": "auto"}])
finish()
