"""twin-receivers.md: a twin that is away for long is removed, with its legs. Meanwhile NMOS swaps two outputs between two decoders. The twin is added again,
and revives its legs of before the swap. So each decoder gets one output on its first leg and the other on its second, with no alarm.
With --control the twin comes back with no saved connections."""
import pathlib
import signal
import time

from connect_rig import applied
from connectors_rig import CONTROL, NOW, count_in, nmos_keys, to_port
from nmos_rig import ADDRESSES, ByLabel, Twins, ports_of, twins_text
from rig import HOST, MONITOR, at, camera_keys, expect, finish, only, output_keys
from sound_rig import control
from twins_rig import TWIN, Tap, hub_keys, place, venue_keys, whole_text

DECODERS = ADDRESSES[:2], ADDRESSES[2:]
ALONE = whole_text([venue_keys([camera_keys()])], [{**hub_keys(), "receiver": [place(8, **nmos_keys(0))]}],
                   [output_keys(number, initial="v/cam0", rtp={"to": at(MONITOR + 4 * number), "from": HOST}) for number in (0, 1)])
with Twins() as show, Tap(DECODERS[0][1]) as tap:
    first, _, senders = show.up()
    for sender, decoder in zip(senders, DECODERS):
        first.must(sender, {"transport_params": [{"destination_port": port} for port in decoder], **NOW})
    time.sleep(1)
    show.end(TWIN, by=signal.SIGTERM)
    applied(show, ALONE)
    time.sleep(2)
    first = ByLabel(0)
    first.must(senders[0], {"master_enable": False, **NOW})
    first.must(senders[1], to_port(DECODERS[0][0]))
    first.must(senders[0], to_port(DECODERS[1][0], master_enable=True))
    applied(show, twins_text())
    time.sleep(1)
    before = [ports_of(ByLabel(0), sender) for sender in senders]
    for file in pathlib.Path(show.homes[TWIN]).rglob("*nmos*") if CONTROL else []:
        file.rename(f"{file}.old")
    show.start(TWIN)
    time.sleep(8)
    control("it runs", "", not show.ended())
    ports, packets = [ports_of(ByLabel(0), sender) for sender in senders], count_in(tap, 1)
    expect(f"the legs stay at {before}", f"{ports}, {packets} packets at {DECODERS[0][1]}, alarms {only(show.alarms(), 'nmos')}", ports == before)
finish()
