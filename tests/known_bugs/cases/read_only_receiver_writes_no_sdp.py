"""A receiver's show file is on a read-only mount. docs/containers.md says that its `sdp` folder is then in the state folder.

`OwnFile::lay_over` skips `read_for_node` if the node has no own setting and the show has no host name, so no SDP file is
written. --control names the desk's host as `localhost`."""
import glob
import os
import subprocess
import time

from record_rig import BINARY, CONTROL, Plant, expect, finish, give_up, production, routers, say, show_text

OTHERS = ["v", "a/desk", *routers("a")]
p = production("p", routers("a"))
del p["output"][0]["rtp"]["sdp"]
text = show_text(OTHERS + ["a/receiver"], [p])
with Plant(text.replace('address = "127.0.1.21', 'address = "localhost') if CONTROL else text) as plant:
    plant.install("a/receiver")
    home, state = plant.home("a/receiver"), plant.folder + "/data"
    os.mkdir(state)
    script = 'mount --bind -o ro "$0" "$0" && cd "$0" && exec "$1" receiver show.toml a/receiver'
    with open(home + ".log", "w") as log:
        plant.children.append(subprocess.Popen(["unshare", "-m", "sh", "-c", script, home, BINARY], stdout=log, stderr=log,
                                               env={**os.environ, "STATE_DIRECTORY": state}))
    plant.found(*OTHERS), time.sleep(4)
    if "[a/receiver]" not in plant.log("a/receiver") and "framelock:" not in plant.log("a/receiver"):
        give_up("this needs a mount namespace: " + plant.log("a/receiver"))
    say([line for line in plant.log("a/receiver").splitlines() if "sdp" in line])
    files = glob.glob(state + "/sdp/**/*.sdp", recursive=True)
    expect("an SDP file in the state folder", files, files)
finish()
