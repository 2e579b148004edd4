"""Four cameras of 1.5 Gbit/s air on 31 simulated cores, at the delay of drills/uhd.toml. No frame may repeat, since the work takes about seven cores.

It is a case since sanitizers would take minutes over it. With --control the gateway and the routers have 16 workers each.
"""
import re
import subprocess
import sys
import tempfile

from rig import BINARY, expect, finish, give_up

WORKERS = ", workers = 16" if "--control" in sys.argv else ""
with tempfile.NamedTemporaryFile("w", suffix=".toml") as drill:
    drill.write(f"""
        duration_s = 0.3
        video = {{ mbps = 1500, scan = true, size_spread = 0.1 }}
        venue = [{{ name = "v1", cameras = 4 {WORKERS} }}]
        hub = [{{ name = "a" {WORKERS} }}]
        host = [{{ name = "all", nodes = "*", cores = 31 }}]
        network = {{ delay_ms = 28, loss = 0, jitter_ms = 3 }}
        operators = {{ per_minute = 0 }}
        production = [{{ name = "home", outputs = 4, delay_ms = 69 }}]""")
    drill.flush()
    told = subprocess.run([BINARY, "simulate", drill.name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
print(told)
repeats = int((re.search(r"Viewers saw [1-9]\d* pictures and (\d+) repeats", told) or give_up("nothing aired"))[1])
expect("no repeats", repeats, repeats == 0)
finish()
