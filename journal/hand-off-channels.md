# Handing on every channel

## The problem

The SRT unit was one fixed ffmpeg command. With a tone of its own in each channel, channel 4 of 6 or 8 did not arrive, since
ffmpeg took it for low-frequency effects, and 12 channels gave no stream. The command also needed a sound, and read both
legs of twin receivers. All three depend on the SDP file, so `framelock hand-off` now works the command out from it.

## What was tried, with ffmpeg 5.1

| way | result |
| --- | --- |
| AAC in MPEG-TS, as `3.0`, `4.0`, `5.0`, `6.0`, `7.0`, `octagonal` or `hexadecagonal` | Each tone in its place. Chosen for those sizes, so stereo goes as before. [16 channels later proved too large](bug-hand-off-garbles-sixteen-channels.md). |
| AAC, 12 channels, with or without `-aac_pce` | "Unsupported channel layout" |
| Opus, mapping family 255, in MPEG-TS | "Unsupported Opus channel mapping", at 8 and at 12 |
| SMPTE 302M in MPEG-TS | Right at 8, which is the most that it holds |
| Opus, family 255, in Matroska | Right at 12. Chosen for the other sizes, which had no stream before. |

Not built: splitting a level into stereo tracks, or padding it to 16. Both would keep MPEG-TS, but the far end would no longer
get a level as one track of its own size. A taker who needs pairs can be given stereo levels.

For twins, a shared SDP file of one leg would have been less code. But a device may already read both legs from that file, and
the unit could not then move to the leg that is alive.
