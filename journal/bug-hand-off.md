# Six faults of the SRT hand-off

The tests of the connectors found the first five. The last was known.

| how it showed | cause | fix |
| --- | --- | --- |
| Loud noise for good, after a reload changed L24 to L16. | ffmpeg reads the SDP file once, and the hand-off had become ffmpeg. | It runs ffmpeg as a child, looks at the file every 10 ms, and starts again if a stream has changed. |
| A caller 45 s late got old pictures, and then 23 s of none. | ffmpeg stopped reading while it listened. | Its `fifo` muxer listens on another thread, and drops what is old. |
| No picture for 22 s after a JPEG output's receiver restarted. | The sequence number went back, and ffmpeg's reordering queue dropped all as old. | It has no such queue. |
| Interlace was flagged progressive, and HLG had no primaries. | ffmpeg does not pass them on. | They are taken from the SDP file. |
| Nothing came of raw 4:4:4, 12-bit, 10-bit RGB or wide JPEG, with no cause given. | ffmpeg 5.1 cannot read them from RTP. | They are refused by name. They still cannot be handed on. |
| Any user could read the passphrase. | It was a word of the command. | The unit passes the URL in the environment, and ffmpeg gets the passphrase in a preset that is only in memory. |

**Tests.** `HandOff.*` check the command, and `LiveHandOff.*` run it.

**Costs.** A packet that is reordered on its way to the hand-off now spoils its frame. A change of format hangs up on the far end.

A script that fills in the unit's `ExecStart` itself must now also set `URL` in the environment, as systemd does. The documented command, `.env` files and the unit of 2.0.0 work
as before. Putting `${URL}` back in the line would show the passphrase again.

**Left.** The receiver's sequence numbers for JPEG still jump at a restart, which another ffmpeg may take as badly.
