"""nmos.md gives 503 to a request that was held up at twins. A receiver with no twin is held up for 1.3 s, while a control system connects four outputs at once,
and waits. Three of the four are refused. --control holds it up for 0.6 s."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from connectors_rig import CONTROL, nmos_keys, to_port
from feeds_rig import Show
from nmos_rig import ADDRESSES, ByLabel
from rig import MONITOR, at, camera_keys, expect, finish, output_keys
from twins_rig import HUB, hub_keys, place, venue_keys, whole_text

OUTPUTS = [output_keys(number, initial="v/cam0", rtp={"to": at(MONITOR + 2 * number)}) for number in range(4)]
TEXT = whole_text([venue_keys([camera_keys()])], [{**hub_keys(), "receiver": [place(8, **nmos_keys(0))]}], OUTPUTS)
with Show(TEXT) as show, ThreadPoolExecutor(4) as pool:
    show.bring_up("v", *HUB)
    node = ByLabel(0)
    show.send(signal.SIGSTOP, "h/receiver")
    asked = [pool.submit(node.patch, f"p/out{number}", to_port(port)) for number, port in enumerate(ADDRESSES)]
    time.sleep(0.6 if CONTROL else 1.3)
    show.send(signal.SIGCONT, "h/receiver")
    statuses = [each.result()[0] for each in asked]
    expect("200 four times", statuses, statuses == [200] * 4)
finish()
