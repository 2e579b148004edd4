# A fallback for a dead source

An output whose camera died repeated its last picture until an operator noticed. [The manual](../docs/fallback.md) has the
rules. These are the reasons. Only the chosen design was built; the others were dropped on paper.

## A take, not a new kind of command

A replica could swap the source by itself, but two replicas would swap on different frames, and nothing would be logged.
So a fallback is an ordinary take with one more field, the frame of the cut that it replaces. Leases were written at the
same time, and needed no change for it.

"Void if another cut has landed" was not enough. A cold or slow fallback lands some frames after its tick, and an
operator's warm take can land in between. The fallback would then have cut away from it. So a cut also erases any fallback
that is still to come.

## Who has the picture

If a replica took its fellow's silence for death, one that was cut off from both the venue and its fellow would take a good
picture off the air, through the third router. So the three pass on each other's sightings. A steady gossip would have cost
every idle show packets. Asking only while repeating costs a round trip, and a whole second when the other replica is dead.

## A dead camera, taken on purpose

The first idea was to leave alone any take that was answered with a warning. But panels never see warnings, a warning may
race the fault, and a slip of the finger would leave a frozen picture on air. So the first take falls back, and taking the
same camera straight back overrules. That follows from the cuts alone, so every router agrees on it.

## Stills

Routers make them, so a still takes the same way as any picture, and a receiver needs no file. The version of a still's
frame is a hash of its bytes, so routers with different files cannot mix their packets.

No packaged program encodes JPEG XS. The black frame was the flat case of an encoder, and lacked only the wavelet and
quantization. Black kept its bytes. A detailed fractal was encoded, decoded by SVT-JPEG-XS 0.10, and compared with
ffmpeg's conversion of the same file:

| format | room | bytes | time | PSNR |
| --- | --- | --- | --- | --- |
| 1920x1080 4:4:4 12-bit | enough | 3,280,852 | 273 ms | 77.5 dB |
| 1920x1080 4:2:2 10-bit | 750,000 | 505,820 | 375 ms | 42.4 dB |
| 1280x720 4:2:0 8-bit | 150,000 | 132,187 | 188 ms | 46.3 dB |
| 3840x2160 4:2:2 10-bit | 2,000,000 | 1,532,662 | 1,295 ms | 42.8 dB |

The last three include the difference between two chroma filters. With chroma merely sampled, the 1080p 4:2:2 picture
reached only 37.6 dB even with room enough.

## What the simulator found

The judge fails a fallback that comes before its time without a picture. That failed 5 of 500 `dead-sources` seeds once
leases were on. The judge was wrong: it took copies that a cut had withdrawn for pictures that someone had.

A sweep of 147,400 shows found five needless fallbacks. In four, a replica could hear but not send. It lost its cameras,
asked in vain, and counted that time as its fellow's silence. Any answer from the third router then let it cut. Counting
from the third router's first answer mended only three, since in the fourth that router was answering the fellow. So silence
counts only while a replica's own questions come back to it. In the fifth, each replica had lacked three frames, but only
two were the same. The time now runs from the last picture that either had to the date of the older news.

Seed 124 of `shared-cameras` failed check 7, on a fallback's camera: amid 81 ms of jitter, 30 of its frames never reached
a hub. The same seed failed alike with no fallback and `carry = "all"`. So a fallback's camera is only as warm as any
carried one.

A drill with disks slowed by 2 s, and all three routers killed just after a fallback, failed check 3 in 2 seeds of 12. The
fallback had aired and reached no disk, so the log lacked it. The judge knows of fallbacks only from the log, and was left
strict.

## The rules at 4.0.0

- **It is a cut.** It is a command in the production's schedule, so both replicas make it on the same frame.
- **Only if nobody has the picture.** A replica that alone is cut off from the venue makes no fallback, since receivers
  still get the picture from the other. It asks the other replica first, directly and through the third router. One
  that stays silent for a second, while the third router answers, counts as dead.
- **Only what is dead changes:** one layer of a split screen, and no [healthy sound](../docs/fallback.md#sound).
- **An operator's cut wins.** A fallback names the cut that it replaces. It is void if another has landed since, or is
  about to.
- **Bookings stay booked,** and happen on their frames.
- **A lock does not stop it.** A lock keeps other operators off an output, and stays in place.
- **A dead fallback is passed over,** if its venue is down or reports no signal. While an output repeats, routers probe
  the venues of its fallbacks closely, so they know of a lost one within about 0.2 s and a round trip. A fallback that
  turns out to be dead once it is on air gives way to the next in the list, or else to an earlier one that is back. One that gave nothing when it was tried, though its venue had a signal,
  waits for 10 s, or until another has given a picture. With none alive, the output repeats and
  `fallback_dead` is raised. It then goes to the first of those that returns.
- **So is a camera that is [shed](../docs/internals/congestion.md),** since a cut to it would be slow and would add to a full path. It is taken only
  if nothing else in the list has a picture.
- **An operator can overrule it.** Taking a dead camera gives a warning, and the output falls back after the usual time.
  Take that camera again, straight from the fallback, and the output stays on it. It is guarded again once that camera has
  given a picture, or after a cold start. A booking never overrules a fallback.
- **At a start it waits at least 10 s** for an output's first picture, since venues may come up after the routers. That
  goes for a new show, a new output and a cold start. After the routers have stood still, it waits as long again as they did, up to 10 s.
- **It airs before it is on disk,** as any cut does. If the routers lose power in between, it may be missing from the
  schedule and the log. The output then starts on its old source, and falls back again if that is still dead.
- **A new version may change any of this.** It is refused if it drops a still that is on air, previewed or booked.
