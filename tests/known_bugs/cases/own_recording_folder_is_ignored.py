"""A recorder's `folder` in the receiver's own copy of the file is ignored, and nothing says so.

docs/deploying.md: a node takes "the paths of files" from its machine's copy; "edit that copy and restart the node".
Right: recordings go to the new folder, or an alarm says that the copy's edit is not in use. It needs FFmpeg.
--control applies the new folder from the engineers' machine as well.
"""
import glob

import os
import signal

from apply_rig import BASE, CONTROL, Show, expect, finish, give_up, plain_show, wait_for, with_real_output

show = with_real_output(plain_show(outputs=1))
show["stills"] = ["bars"]
show["production"][0]["record"] = [{"sources": ["real"], "folder": "recordings", "port": BASE + 90, "keep_free_gb": 0.1}]
with Show(show) as s:
    def files(folder):
        return len(glob.glob(os.path.join(s.home("h/receiver"), folder, "p", "real", "*")))

    s.bring_up()
    s.take("p/real", "still/bars")
    if not wait_for(lambda: files("recordings"), 15):
        give_up("nothing was recorded")
    show["production"][0]["record"][0]["folder"] = "big-disk"
    if CONTROL:
        s.apply(show)
    s.end("h/receiver", by=signal.SIGTERM)
    s.write(show, s.home("h/receiver"))
    before = files("recordings")
    s.start("h/receiver")
    wait_for(lambda: files("big-disk"), 12)
    told = [kind for kind, _, _ in s.alarms() if kind.startswith("show_")]
    expect("files in big-disk, or an alarm", f"{files('big-disk')} there, {files('recordings') - before} more in the old "
           f"folder, alarms {told}", files("big-disk") or told)
finish()
