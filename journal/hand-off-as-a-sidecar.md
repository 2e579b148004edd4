# The hand-off as a sidecar

## The problem

A trial as a broadcaster's engineer found that the hand-off refused JPEG XS, which is what the cameras send, and that status said `live` while a hand-off was dead.
The journal's own list showed more: most of its bugs came from guessing at what ffmpeg was doing. ffmpeg owned both the RTP sockets and the SRT call, and all that could be seen of
either was whether its progress reports came. So a stalled encoder passed for a dead twin, and nothing could tell whether there was a taker.

## Who owns what

| way | result |
| --- | --- |
| ffmpeg for all of it, as before | Debian's 5.1 has no JPEG XS. conda-forge's 9.0.2 demultiplexes it, but has no decoder for it and no SRT. |
| GStreamer's `mpegtsmux` | Debian 12 has 1.22. conda-forge's 1.28.3 knows JPEG XS in a transport stream, but has no SRT element and no JPEG XS codec. |
| Merge the legs, and relay RTP to ffmpeg | Not built. It needs a second set of ports, and keeps every limit of ffmpeg's RTP reader. |
| **Our own RTP in and libsrt out. ffmpeg only encodes, between two pipes** | Chosen. |

`LegMerger`, `LegAligner`, `Assembler` and the payload formats were all there, so the RTP side is one class. What fell out:

- The leg watching, the progress reports, the `fifo` muxer and the preset that hid the passphrase are deleted. ffmpeg never sees a passphrase.
- A twin that is killed as ffmpeg starts costs nothing, where the far end was dark for 23 s. An ffmpeg that is stopped for 1.5 s keeps its call.
- Raw 4:4:4, 12-bit and deep RGB, and JPEG over 2,040 pixels, now go. They were limits of ffmpeg's RTP reader and not of its codecs.
- ffmpeg runs only during a call, so each taker starts on a key frame and a header.

The cost is libsrt as a library of the program, and one more copy of each frame.

**One pipe, in Matroska.** A pipe for each stream has no timestamps, and ffmpeg opens its inputs one at a time. MPEG-TS has no raw video, and libavformat is a large library for 100 lines.
Matroska has no name for JPEG XS, so the command names the decoder.

**Lining sound up with picture needs no clock and no RTCP.** A receiver counts both timestamps from one epoch. 8 times the picture's and 15 times the sound's are both 720 kHz, modulo 2^32,
so their difference is the true one. In the lip-sync test at 59.94, locked cameras' flashes were 0 samples from their beeps at the far end.

## TR-07

Only the first page of TR-07 and a summary could be opened. The layouts are from H.222.0's table of the descriptor, and from reading GStreamer and DVB Inspector.
So what is claimed is what was checked: four real 1080p codestreams went through a running show and SRT, and FFmpeg 9.0.2 and GStreamer 1.28.3 each gave back 64 of 64 whole frames bit for bit,
with the right size, rate, depth and sampling. The tests use Debian's ffmpeg, which takes the PES packets apart and decodes ST 302, but does not read the descriptor.
A hardware decoder is untried. Interlace has been read back only by Debian's ffmpeg.

The stream's rate is that of the largest picture so far. The cameras' stated `mbps` would have been constant from the first packet, but its default is 300, and a taker's line would carry the difference as null packets.

## Keeping it running

The supervisor is one `Service` thread that looks at its processes four times a second. A process sends a whole `Status`, so a new kind of sidecar needs nothing new in the node.
Processes are known by their commands, so a version that leaves a command alone leaves its process alone.

`Child` now uses `vfork`. After a `fork`, each page that a receiver's real-time threads wrote would fault. That cost was reasoned, and not measured.

The passphrase is in a file on the receiver's machine, and the show file refuses one. Every node holds the show file, a venue's gateway too, and `apply` prints its differences.

## Cores

1080p50 with 8 channels of L24 and a passphrase, in three spans of 3 s each, with the machine's load at over 50 on 32 cores.

| | hand-off | ffmpeg |
| --- | --- | --- |
| 104 Mbit/s untouched | 0.35, 0.35, 0.34 | |
| 300 Mbit/s untouched (the same codestreams, padded) | 0.81, 0.82, 0.82 | |
| 104 Mbit/s to H.264, by FFmpeg and SVT-JPEG-XS built from their sources | 0.08, 0.08, 0.08 | 2.44, 2.23, 2.28 |

The last skipped 60 frames on that full machine, and raised `hand_off_slow`. The untouched runs lost nothing. They have not been profiled.

## Wrong guesses

- That a picture's timestamp gives its first sample. At 59.94 it is rounded down by half a tick, and a third of the frames got one sample of their neighbour's. Frames now keep to the latest stamps, and samples to their own grid.
- That `Rate::parse` reads any SDP file of ours. JPEG's has only five digits, and a show at 12000/1001 was refused. The lip-sync test found it.
- That ffmpeg 5.1 would copy a stream that it does not know. It drops all of it while it waits for a key frame, unless it is given `-copyinkf`.

## Left

Ancillary data (ST 2038). A hand-off that outlives its receiver. Levels of over 8 channels beside H.264 are still Matroska.
