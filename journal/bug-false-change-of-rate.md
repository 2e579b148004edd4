# Loss on one of two legs silenced a sound

**Found by** the clients' test. The legs were 35 ms apart, and the early one lost a tenth of its packets. The late one brought them all, yet the
sound was silent for up to 1.3 s at a time, under an alarm that it sent 44100 samples a second.

**Cause.** Packets wait behind each hole for the other leg, and that wait was counted as part of their way. Three points of such jitter can lie on
the line of another rate. The verdict then stood until the arrivals were steady again.

**Fix.** A sound's rate and clock are read from when each packet really came. And for a locked sound, whose timestamps speak against it, a quick
verdict stands only while it is seen. Its samples are kept meanwhile, so a moment's doubt loses none.

**Wrong guess.** True arrivals for the rate alone left a free sound with a lost frame and a false `rtp_timing`.

**Test.** `TwoLeggedSound.LossOnTheEarlyLegIsNoChangeOfRate`, and `LockedSound.AWayThatWandersCostsNoFrame`, which had lost 225 frames in a minute.

**Cost.** A locked source that does change its rate, with unbroken timestamps and much jitter, may air some of the 3 s that the slow verdict takes.

**Left,** until [sound in doubt was held](sound-in-doubt.md).
A queue that grows by 88 ms a second gives a free 48 kHz sound the very arrivals and timestamps of one at 44.1 kHz, so whatever silences the one within 350 ms silences the other.

## A stricter meter, tried and taken out

It had four rules. A locked sound was right until it had kept to another usual rate for a second. Another rate had to fit better than 48 kHz from each slice to the next.
A lower rate was withdrawn at the first packet that was ahead of its line. A higher rate counted only once the source was ahead of where it had been.

In five simulated hours of each pattern, a free sound's false verdicts fell from 367 to 0 under steps, and from 136 to 6 behind holes. Under a queue that fills and empties
they rose from 1,647 to 3,224, but the longest fell from 46 s to 0.4 s. A locked sound had none.

It lost because true changes then aired at the wrong pitch, as the sound test showed on real processes:

| on air at the wrong pitch | with those rules | without |
| --- | --- | --- |
| a locked sound at 47,300 | 11.8 s, with no `rtp_rate` | 0.5 s |
| a locked sound that changes to 47,000 | 8.2 s | 3.3 s |
| `ffmpeg -re`, restarted at 44.1 kHz on its port and SSRC | 1.8 to 2 s | 0.3 s |
| a change to 44.1 kHz, sent on a 10 ms tick or with a step of 3 ms | 0.5 to 1 s, since it came back on air | 0.24 to 0.42 s |
| 88.2 or 96 kHz after a pause of 0.3 to 0.7 s | up to 444 ms | up to 364 ms, and none after a pause of 0.5 s |

A wrong pitch is worse than silence under an alarm. Each rule that doubts a false change also doubts a true one, and the rules had been tried on true changes with little jitter only.
`SoundRate.ALockedSound*`, `SoundRate.AHigherRate*` and `SoundRate.ALowerRate*` now guard that side.

## Steps, queues and backlogs

**Found by** the sound test. A queue that grew by 12 ms a second silenced a locked sound for 119 of about 450 frames.

**Cause.** The meter went by pace alone. But a queue has an end, and another rate has none.

**Fix.** It remembers when the source last kept time. The stricter meter doubted a verdict by the new rate's line, which jitter crosses. These rules go by the old line, which a true change never comes back to.

- A source is believed while it is within 60 ms of that time, unless it runs free and keeps to a usual rate.
- A lower rate is withdrawn when a packet is back within 5 ms of it.
- No verdict is given while the newest slices keep time, as they do after a step.
- What comes too fast is held back as before, but raises no alarm until it is ahead of that time.

**Test.** The `SoundRate` tests of queues, steps and backlogs, which were expected to fail. The three that guard the other side are unchanged.

**Cost.** A locked source that counts on at 44.1 kHz airs for about 0.8 s, and one that is barely 1% out for up to 6 s. Both figures are 60 ms over the error.

## The early leg of a free sound

**Found by** the sound test. With legs 30 ms apart, a free sound jumped when its early leg failed, and went silent if that came and went.

**Cause.** The late leg's packets looked like a source that had become late.

**Fix.** `LegLag` measures how far a leg is behind, and that is taken off its arrivals.

**Test.** `TwoLeggedSound.AFreeOne*`.

**Cost.** None, if the delay has the room that two legs need anyway.
