# The hand-off misjudged a quiet ffmpeg

**Known** since [the mend for a dead twin's leg](bug-hand-off-dark-when-its-twin-dies.md), and shown on real twins with a real ffmpeg.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An ffmpeg that was stopped for 1.5 s was ended, and the far end lost its call. | Missing reports were taken for a dead leg. | A leg is not doubted while packets wait unread in ffmpeg's socket, which the kernel's table tells. | `LiveHandOff.KeepsAnFfmpegThatIsHeldUp*` |
| A twin that died just as ffmpeg started left the far end dark for 23 s. | Nothing was counted before the first report. | A start with no report after 2.5 s is doubted too, but never two in a row. | `LiveHandOff.LeavesALegThatStopsBefore*` |

Both tests have a script in ffmpeg's place. With the real one, the far end kept its call in three runs of three, and had pictures 4.7 to 5.6 s after the twin's death in 12 of 12.

**Wrong guesses.** Counting the usual half second from the start ended a healthy ffmpeg. Its first report took 110 to 116 looks of 10 ms, in seven starts.
An ffmpeg that was asked to end in its start called the far end just to hang up, and the next call could then find nobody listening. It is killed instead.
Before that, 13 runs of 28 had no pictures after 6 s, 12 of them with four runs at once on four busy cores.

**Cost.** An ffmpeg that hangs for good is ended after 12 s, as it is on a single leg. With both legs, a healthy start that takes over 2.8 s is made twice, before any picture has left.
A leg that dies in that second start is still waited for.
