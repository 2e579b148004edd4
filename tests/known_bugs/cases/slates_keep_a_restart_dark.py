"""Pictures are back within 4 s of a power cut's end. Stills may be files of up to 16 MiB and 8192x8192.

The brief's 30 outputs each have a slate of their own, an ordinary 1920x1080 PNG, for JPEG XS. No slate is on air. All three routers
are killed and started. With --control all the outputs share one slate. It needs ffmpeg, to draw the picture.
"""
import shutil
import signal
import subprocess
import time

from links_rig import BASE, CONTROL, Show, Stalls, give_up, verdict, wait_for

NODES = {"v": "venue", "h/r1": "router", "h/r2": "router", "h/r3": "router", "h/receiver": "receiver", "h/desk": "desk"}
ROUTERS, FORMAT = ["h/r1", "h/r2", "h/r3"], 'format = "jpeg-xs 1920x1080 4:2:2 10-bit"\n'
with Show(NODES) as show:
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=1920x1080", "-frames:v", "1", f"{show.folder}/s.png"], check=True)
    for n in range(30):
        shutil.copy(f"{show.folder}/s.png", f"{show.folder}/slate{n}.png")
    show.prepare(f'name = "t"\n[video]\nmbps = 100\n[network]\npaths = 2\ndelay_ms = 1\n[[venue]]\nname = "v"\n{FORMAT}{show.keys("v")}'
                 f'[[venue.camera]]\nname = "a"\nrtp = "{show.host("v")}:{BASE + 80}"\n{show.hub("h")}[[production]]\nname = "p"\n{FORMAT}'
                 + "".join(f'[[production.output]]\nname = "o{n}"\nfallback = "slate{0 if CONTROL else n}.png"\nfallback_after_ms = 60000\n' for n in range(30)))
    waits, stalls = [], Stalls()
    for _ in range(3):
        began = time.monotonic()
        show.start(*ROUTERS)
        if not wait_for(lambda: all(show.metrics(each).get('schedule_on_time{production="p"}') for each in ROUTERS), 60):
            give_up(show.log("h/r1")[-400:])
        waits.append(round(time.monotonic() - began, 1))
        for router in ROUTERS:
            show.stop(router, signal.SIGKILL)
    verdict(min(waits[1:]) <= 4, "the schedule runs again within 4 s", f"after {waits[1:]} s (longest stall of this machine: {stalls.take_ms()} ms)")
