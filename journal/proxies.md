# What a proxy costs

A venue may be asked for 24 to 80 proxies at 50 frames a second, beside the program. Each figure is one thread's time
for one 320x180 proxy, encoding included, on a busy machine.

| source | ms | cores for 24 cameras |
| --- | --- | --- |
| JPEG up to 480 wide | a copy | |
| test card | 0.11, of which drawing is 0.009 | 0.13 |
| raw 1080p 4:2:2 10-bit | 1.5 | 1.8 |
| JPEG 1080p of 547 kB | 7.0 | 8.3 |

The last row is why proxies are made only while watched, why their threads run behind everything else and drop the
oldest picture when they fall behind, and why an encoder's own second stream is worth setting up. It is after letting
libjpeg-turbo decode at a quarter of the size. Raw video is read at every third pixel and line before it is scaled,
so its cost does not grow with the picture.

## The test card

Encoding is nine tenths of its cost, so it is drawn straight into JPEG's own planes, over a backdrop that is made once.
Encoding only the strip that moves, and joining it to the rest at a restart marker, was not built: it could save at
most a third of a core at 80 cameras. The lettering is 41 glyphs of pen strokes, since a font file would be one more
thing to install and find. It has no accents or other scripts, and the console labels each tile with the true name.

## H.264

After a lost frame a decoder patches the hole from older pictures, which mixes instants on the multiviewer. So any gap
in the sequence numbers flushes the decoder, and the tile is missing until the next key frame.
