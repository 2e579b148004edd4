# The hand-off misjudges a quiet ffmpeg

Both bugs went with the leg watching, when the hand-off [began to merge the legs](hand-off-as-a-sidecar.md).

**Known** since [the mend for a dead twin's leg](bug-hand-off-dark-when-its-twin-dies.md), and shown on real twins with a real ffmpeg. One that was stopped for 1.5 s was ended, and the far end lost its call.

**Cause.** Missing reports were taken for a dead leg.

**Tried.** In `589ef5b5` a leg was not doubted while packets waited unread in ffmpeg's socket. Stalls of 1.5 to 4 s then kept the call. But the far end hangs up by itself after 5 s, so the next test
found stalls of 5.5 to 14 s dark for 8 to 17 s, where they had been dark for 2. It was taken out, and the case `hand_off_hangs_up_when_ffmpeg_stalls` still shows the bug.

## A twin that dies as ffmpeg starts

This stays open too. Nothing is counted before ffmpeg's first report, so the far end is dark for 23 s. The case `hand_off_dark_if_its_twin_dies_at_once` shows it.

**Tried.** In `73d5c6c8` a start with no report after 2.5 s was doubted too, but never two in a row. Pictures then came 4.7 to 5.6 s after the twin's death, in 12 runs of 12.
The next test ran at 5 frames a second, where a healthy start takes longer than that. It was killed, and a live leg was blamed. That takes no fault at all, so the mend was taken out.

**Wrong guesses.** Counting the usual half second from the start ended a healthy ffmpeg. Its first report took 110 to 116 looks of 10 ms, in seven starts.
An ffmpeg that was asked to end in its start called the far end just to hang up, and the next call could then find nobody listening. That way, 13 runs of 28 had no pictures after 6 s, 12 of them on busy cores.
