"""nmos.md: a connection is lost only if a new show file changes its leg. A destination is given by host name, and NMOS connects the stream elsewhere. The name, which
is no longer in use, then gets another address. With no new file and no alarm, the stream leaves the confirmed address for good.
--control moves another name."""
import os
import subprocess
import sys
import tempfile
import time

from connectors_rig import CONTROL, NOW, count_in, nmos_keys
from nmos_rig import ADDRESSES, ByLabel, ports_of
from rig import HOST, MONITOR, camera_keys, expect, finish, give_up, only, output_keys
from sound_rig import control
from twins_rig import HUB, Nodes, Tap, hub_keys, place, venue_keys, whole_text

if not os.environ.get("IN_OWN_MOUNTS"):
    if subprocess.run("unshare -rm true", shell=True).returncode:
        give_up("this needs `unshare -rm`")
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], {**os.environ, "IN_OWN_MOUNTS": "1"})


def name(decoder, other):
    hosts.seek(0)
    hosts.write(f"127.0.0.1 localhost\n127.0.0.{decoder} decoder.test\n127.0.0.{other} other.test\n")
    hosts.flush()


TEXT = whole_text([venue_keys([camera_keys()])], [{**hub_keys(), "receiver": place(8, **nmos_keys())}],
                  [output_keys(rtp={"to": f"decoder.test:{MONITOR}"})])
with tempfile.NamedTemporaryFile("w") as hosts:
    name(5, 5)
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    with Nodes(TEXT) as show, Tap(ADDRESSES[0]) as tap:
        show.bring_up("v", *HUB)
        time.sleep(2)
        receiver = ByLabel(0)
        receiver.must("p/out0", {"transport_params": [{"destination_ip": HOST, "destination_port": ADDRESSES[0]}], **NOW})
        control("the stream has moved", "", count_in(tap, 2))
        name(5, 6) if CONTROL else name(6, 5)
        time.sleep(10)
        packets = count_in(tap, 1)
        expect(f"it stays at {ADDRESSES[0]}", f"{ports_of(receiver, 'p/out0')}, {packets} packets there, alarms {only(show.alarms(), 'nmos')}", packets)
finish()
