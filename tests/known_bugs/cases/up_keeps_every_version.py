"""`up` keeps each version of the show in memory for as long as it runs. With --control no file is applied."""
import glob
import os
import subprocess

from upkeep_rig import CONTROL, ENV, NEW, Plant, expect, finish, show_text

with Plant() as plant:
    plant.prepare(show_text(top="# padding\n" * 5000))
    up = plant.processes["up"] = subprocess.Popen([NEW, "up", "show.toml"], cwd=plant.path("eng"), env=ENV,
                                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    plant.must_be_live()
    board, = [file for file in glob.glob(f"/proc/{up.pid}/fd/*") if "memfd:versions" in os.readlink(file)]
    before = os.stat(board).st_blocks
    for cameras in range(4, 4 if CONTROL else 10):
        plant.edit("eng", f"cameras = {cameras}", f"cameras = {cameras + 1}")
        plant.run("eng", "apply", "show.toml", must=True)
    after = os.stat(board).st_blocks
    expect(f"under three times {before} blocks", after, after < 3 * before)
    finish()
