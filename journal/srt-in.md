# Cameras that come as SRT

## The problem

In a trial as a broadcaster's engineer, a drone could come in only through an ffmpeg of the engineer's own, which nothing watched. Stating its true offset of 900 ms raised the whole production's delay to 931 ms.

## The design

It mirrors [the hand-off](hand-off-as-a-sidecar.md): a sidecar owns the call, and ffmpeg only converts, between two pipes. The gateway sees an ordinary camera that runs free, and has no new code for it.

| way out of ffmpeg | result |
| --- | --- |
| ffmpeg's own RTP | Not built. It has no JPEG XS, and the gateway times each stream by its arrival, so the sound would lag by however it was packed in the transport stream. |
| **AVI down a pipe, and our own RTP** | Chosen. ffmpeg's filters leave no gap in picture or sound, so places are times, and reading it takes ten lines. |

The player starts each frame 60 ms after the latest arrival of the last second would need. It follows drift by its pace, up to 200 ppm, which the gateway's resampler takes up. It waits or skips only by whole frames.
In a unit test, ten minutes at +150 ppm and ten at -150 had no break.

`late_ms` is taken off `offset_ms` as the file is read, so nothing else knows of it, and each frame still has one capture time.

## Measured

On a machine whose load was about 70 on 32 cores.

| | |
| --- | --- |
| HEVC at 25 frames and 44.1 kHz, aired at 50: from flash to beep | 10 ms in one run, and 4 ms in another |
| from the encoder's start until a whole second had aired | 9.4 and 9.5 s; with `-analyzeduration` of 0.5 s for ffmpeg's 5, 4.0 s |
| from joining H.264 2.5 s before a key frame until the first picture | 7.1 and 8.1 s; with that change, 5.3 s, and 9.2 s as JPEG XS |
| 1080p25 H.264 to 1080p50 JPEG, in cores | ffmpeg 1.22, 1.23 and 1.20, and the sidecar 0.07 |
| the same to 10-bit JPEG XS, by FFmpeg with SVT-JPEG-XS | ffmpeg 2.14, 2.08 and 1.85, and the sidecar 0.11 |

## Left

The short analysis might have failed a stream whose first key frame comes after it. It does not: FFmpeg 5.1 decoded H.264 and HEVC, and 9.0 HEVC, when joined early in a GOP of 4 s.
JPEG XS aired, but its pixels were not looked at. There is no interlace, HDR or twin gateway.
