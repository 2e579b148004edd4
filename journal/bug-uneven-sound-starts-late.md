# A sound in uneven bursts was silent for its first seconds

**How it showed.** `LiveSlow/LiveLipSync` failed 3 of 11 runs, with silence just after a router's kill and a cut, always within a frame of one place.

**The wrong guess.** It was listed as a frame that a router's death costs. In the simulator, each of three routers was killed with a cut, at 42 phases of a period, and none of the 126 runs lost a frame.
`CutAtADeath` keeps 36 of those. The kill only happens to come with the first cut to ffmpeg's camera.

**How it was found.** Gateways were made to log each frame that they sent, in 24 live runs. ffmpeg's picture always began about 6 s before that cut.
Its sound began anywhere from 5.8 s before the cut to 1.7 s after it. That last run lost 13 frames of sound, from the cut on.
The receiver's one "incomplete" frame fits the cut's own: it holds a leased copy of the old sound, and gets none of the new.

**Cause.** `SampleRateMeter` let a sound air once the quickest packets of two neighbouring quarters of a second agreed within 2.5 ms.
At 12 frames a second, ffmpeg and GStreamer send three bursts in a quarter, each up to 15 or 20 ms late, so that took luck.
A locked sound fared worse: it aired at once, and the first quarter that disagreed silenced it, for up to 3.2 s in those runs.

**Mend.** The meter judges all the time since the source last kept time, along its quickest packets, by the same 1%. Jitter does not add up, and another rate does.
Until there is a verdict either way, a locked sound goes on.

The table replays ffmpeg's arrivals, from 24 recordings of 40 s, into the meter from 1,584 starting points. Its last column is the mean of 300 made-up changes to 44.1 kHz under such bursts.

| | median start | slowest | starts of over 5 s | wrong pitch after a change |
| --- | --- | --- | --- | --- |
| two neighbouring quarters | 1.59 s | 11.4 s | 108 | 1.91 s |
| **all the time in doubt** | 1.08 s | 3.9 s | 0 | 1.92 s |
| the same, and no quick verdict on a source that has lately been uneven | 1.08 s | 3.9 s | 0 | 2.79 s |

For an even sender, all three silence a change within 350 ms.

**What stays.** The third was meant for [delays that pass for another rate](open-bugs.md), which silenced ffmpeg for 3 s in one of the 24 live runs, on a very busy machine. It airs more wrong sound, so it lost.
Such a false verdict now ends by the new rule too. In two more of those runs a free sound lacked one frame at the gateways, which was not traced. Either can still fail the live test.

**Tests.** `UnevenBursts.*`. Before the mend, 48 of 100 locked sounds broke off, and the slowest free one took 2.6 s. Now none does, and it takes 1.5 s.
