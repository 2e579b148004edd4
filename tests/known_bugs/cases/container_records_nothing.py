"""A receiver in a container that is set up as docs/containers.md says records nothing.

The show file is on a read-only mount, as a ConfigMap is. A recorder's SDP file goes beside it, and no key moves that.
With --control the show file's folder can be written.
"""
import glob
from site_rig import Contained
from upkeep_rig import CONTROL, RTP, at, expect, finish, show_text, wait_for

with Contained() as plant:
    if CONTROL:
        plant.frozen = ""
    plant.found(show_text(
        top='stills = ["bars"]',
        venue=f'[[venue.camera]]\nname = "main"\nrtp = "{at(RTP)}"\nformat = "jpeg 128x72"\ntiming = "arrival"\noffset_ms = 0',
        production='outputs = 1\n[[production.output]]\nname = "program"\nformat = "jpeg 128x72"\n'
                   f'[[production.record]]\nsources = ["program"]\nfolder = "/data/recordings"\nport = {RTP + 4}\nkeep_free_gb = 1'))
    plant.take("p/program", "still/bars")
    files = wait_for(lambda: glob.glob(plant.inside("h/receiver", "/data/recordings/p/program/*.mkv")), 12)
    expect("a recording in /data/recordings", files or plant.alarms(), files)
    finish()
