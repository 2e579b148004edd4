"""nmos.md: if a file changes a leg's address, "the file wins", and "a twin that was down catches up". While one twin is down, a file moves a connected stream, and the next
puts it back at its first address. When the twin returns, both go to the old connection's address, with no alarm. --control leaves the twin running."""
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL
from nmos_rig import ADDRESSES, Twins, both_to, ports_of, twins_text
from rig import MONITOR, expect, finish, only
from sound_rig import control
from twins_rig import TWIN

IN_FILE = [MONITOR, MONITOR + 2]
with Twins() as show:
    first, second, (sender, _) = show.up()
    first.must(sender, both_to(ADDRESSES[0]))
    time.sleep(1)
    if not CONTROL:
        show.end(TWIN, by=signal.SIGTERM)
    for text in (twins_text([ADDRESSES[1:3], (MONITOR + 4, MONITOR + 6)]), twins_text()):
        applied(show, text)
        time.sleep(2)
    control("the file has won", ports_of(first, sender), ports_of(first, sender) == IN_FILE)
    if not CONTROL:
        show.start(TWIN)
    time.sleep(5)
    ports = [ports_of(twin, sender) for twin in (first, second)]
    expect(IN_FILE, f"{ports}, alarms {only(show.alarms(), 'nmos')}", ports == [IN_FILE] * 2)
finish()
