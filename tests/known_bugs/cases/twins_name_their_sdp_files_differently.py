"""Twin receivers, each on its own machine, send an output to two destinations. The first destination is removed on air. Later the
second twin's machine is replaced, so it starts with nothing but the show file and its bundle.

twin-receivers.md: both twins write the SDP file, and either may be given to the device. nmos.md: both show every sender.
The destination should have one file name and one label at both. --control restarts the twin on its own disk.
"""
import glob
import os
import shutil
import time

from connectors_rig import CONTROL, Nmos, nmos_keys
from rig import HOST, MONITOR, at, camera_keys, expect, finish, output_keys
from sound_rig import BLUE
from twins_rig import HUB, Nodes, TWIN, hub_keys, venue_keys, whole_text


def text(*ports):
    hub = hub_keys(twins=True)
    for number, receiver in enumerate(hub["receiver"]):
        receiver.update(nmos_keys(number))
    rtp = [{"to": at(port), "from": HOST, "twin": {"to": at(port + 1), "from": BLUE}} for port in ports]
    return whole_text([venue_keys([camera_keys()])], [hub], [output_keys(rtp=rtp)])


def files_for(folder, port):
    return [os.path.basename(file) for file in glob.glob(folder + "/sdp/**/*.sdp", recursive=True) if f"m=video {port} " in open(file).read()]


with Nodes(text(MONITOR, MONITOR + 2)) as show:
    home = show.own_folder(TWIN)
    show.bring_up("v", *HUB, TWIN)
    time.sleep(1)
    show.reload(text(MONITOR + 2))
    time.sleep(2)
    show.end(TWIN)
    if not CONTROL:
        shutil.rmtree(home)
        show.own_folder(TWIN)
    show.start(TWIN)
    time.sleep(4)
    files = [files_for(folder, MONITOR + 2) for folder in (show.folder, home)]
    labels = [list(Nmos("senders", n).ids()) for n in (0, 1)]
    expect("one name for the SDP file", files, set(files[0]) & set(files[1]))
    expect("one label", labels, labels[0] == labels[1])
finish()
