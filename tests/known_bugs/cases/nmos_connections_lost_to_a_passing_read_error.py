"""A connection outlasts a restart. The receiver's intact file gives EIO for 2 s at its start. It is set aside, and the output goes back
to the show file's address, also after a restart on the healthy disk. --control: the error lasts 0.4 s."""
import glob

from bad_disk import BadDisk
import os
import signal
import time

from connectors_rig import CONTROL, Nmos, count_in, nmos_keys, to_port
from rig import MONITOR, camera_keys, expect, finish, only, output_keys
from twins_rig import HUB, Nodes, Tap, hub_keys, venue_keys, whole_text

hub = hub_keys()
hub["receiver"][0].update(nmos_keys())
with BadDisk() as disk, Nodes(whole_text([venue_keys([camera_keys(0)])], [hub], [output_keys(0)])) as show, Tap(MONITOR + 4) as moved:
    os.makedirs(show.folder + "/stores", exist_ok=True)
    os.mkdir(disk.path + "/nmos")
    os.symlink(disk.path + "/nmos", show.folder + "/stores/.nmos")
    show.bring_up("v", *HUB)
    receiver = Nmos("senders")
    receiver.must(receiver.ids()["p/out0"], to_port(MONITOR + 4))
    show.end("h/receiver", by=signal.SIGTERM)
    disk.spoil(glob.glob(disk.path + "/nmos/*")[0])
    show.start("h/receiver")
    time.sleep(0.4 if CONTROL else 2)
    disk.mend()
    time.sleep(4)
    print("alarms:", list(only(show.alarms(), "nmos")), os.listdir(disk.path + "/nmos"))
    show.end("h/receiver", by=signal.SIGTERM)
    show.start("h/receiver")
    time.sleep(5)
    packets = count_in(moved, 2)
    expect("the stream is where it was connected", f"{packets} packets; alarms {list(only(show.alarms(), 'nmos'))}", packets)
finish()
