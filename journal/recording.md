# Recording

## The problem

In a trial as a broadcaster's engineer, the only way to record was an ffmpeg on each output's SDP. Each file began at 0, so nothing tied the angles to each other or to the as-run log.

## The choices

The options that lost were not built.

| question | chosen | instead of |
| --- | --- | --- |
| Where | A sidecar of the receiver, on the hand-off's RTP and framer | A thread, whose hung disk would hold the node at its exit |
| A camera | An output that the show file makes for it | A receiver's own subscription, which would be a second way for frames, with no standby |
| The writer | The hand-off's Matroska, plus tags, a length and an index | ffmpeg, whose Debian build cannot hold JPEG XS, and whose buffers hide what a crash loses |
| A frame's number | Its RTP timestamp, unwrapped by the host's clock, which may be six hours out | Show time in the sidecar |
| A gap | A new file | Gaps in timestamps, which editors and `-f rawvideo` close up |
| A queue of over 3 s | Dropped whole | Dropping the oldest, which would make a file of each frame |

A wrong guess was that Matroska would do for JPEG XS, as it does down the hand-off's pipe. There ffmpeg is told the decoder. FFmpeg 9.0 found `Video: none` in such a file, and its source maps JPEG XS only in MPEG-TS. So that goes through the TR-07 muxer.

That file began on the receiver's black, and SVT-JPEG-XS refused every picture of the camera after it: it keeps the coding parameters of its first frame. So a change of those begins a new file.
The hand-off's H.264 feeds the same decoder, so it now starts its ffmpeg again there.

It syncs every 250 ms, and writes the header again each time, so a file that was never closed has its length. It stops 5 GB short of a full disk, since the node's own files may share that.

## Measured

| | |
| --- | --- |
| 1080p50 JPEG at 101 Mbit/s, in cores, twelve times 3 s | 0.042 to 0.048 |
| An output and two cameras through a cut, a killed router and a cut path, read by FFmpeg 5.1 after SIGKILL | 214 of 214 frames of each at their own numbers, bit for bit, and the sound too, up to a second before the kill |
| Seeking to 9 s in a closed file of 5.5 MB | 66 kB read |

A power cut was not tried, and a slow disk only as a stand-in that hangs.
