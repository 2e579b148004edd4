"""A still's name may hold control characters and a `+`, which every other name may not.

`framelock as-run` then prints the escape sequence and the line break as they are. The command line cannot take
`still/score+clock.png`, and the CSV gives it as two layers. A refusal of the file would do.
With --control the names are plain.
"""
import zlib

import struct
import time

from control_rig import CONTROL, Cluster, check_text, text_of
from rig import expect, finish


def chunk(kind, data):
    return struct.pack("!I", len(data)) + kind + data + struct.pack("!I", zlib.crc32(kind + data))


PNG = (b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", struct.pack("!IIBBBBB", 8, 8, 8, 0, 0, 0, 0))
       + chunk(b"IDAT", zlib.compress(bytes(72))) + chunk(b"IEND", b""))
for name in ("score-clock.png", "plain.png") if CONTROL else ("score+clock.png", "x\x1b[2J\ny.png"):
    text = text_of([{"name": "p", "outputs": 1}], top={"stills": [name]})
    status, words = check_text(text, {name: PNG})
    if status and "stills" in words:
        expect(f"{name!r} is refused, or works", words, not CONTROL)
        continue
    with Cluster(text, files={name: PNG}) as show:
        taken = show.run("take", "p/out1", show.api("/v1/show")["stills"][0])
        time.sleep(2.5)
        log = show.must("as-run")
        expect(f"{name!r} is refused, or can be taken and is logged as plain text", f"take: {taken}; log: {log.splitlines()[1:]}",
               taken[0] == 0 and "\x1b" not in log)
finish()
