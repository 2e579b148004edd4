# Sound in doubt is held

**The problem.** A queue that grows by 88 ms a second looks like 44.1 kHz, and a backlog that drains at twice the pace looks like 96 kHz. The gateway rightly airs neither while it cannot tell.
But its ring held a third of a second, and it skipped any gap of over 250 ms. So when the doubt cleared, up to 0.4 s was lost that the delay had room for: `sound_that_catches_up_goes_silent`.

| option | verdict |
| --- | --- |
| A stricter meter | [Tried before](bug-false-change-of-rate.md), and it aired wrong pitches. The thresholds are unchanged. |
| A ring as long as the longest delay | 1.8 MB for each stereo sender and 26 MB for 64 channels, for a rare event. |
| **Keep the packets aside during a doubt, and play them through the ring when it ends** | Built. A healthy sound pays nothing. The course is not touched meanwhile, so the frames join. |

Held packets come all at once, so a hole among them would have been waited for while the rest overran the ring. A hole is now given up once a quarter of a second lies behind it.

**The alarm.** To raise `rtp_rate` only on the slow verdict would leave a true change silent for 3 s with no word. A fixed half second was tried, and failed `FreeSound.AChangeOfRateIsSilencedAtOnce*`, which wants the alarm in 400 ms.
It is now raised when the doubt has lasted as long as the delay's room, which is when it has cost sound.

**Wrong guess.** Nine frames still seemed lost under the long queue. The test had stopped its sound in the middle of a doubt, and they were still held. That shape stays as `SoundRate.KnownBugALongQueue*`.

**Tests.** `SoundRate.ALongQueue*`, `SoundRate.ABacklog*`, `SoundRate.APacketThatIsLost*`, and that case, which now has 0 ms of silence.

**Cost.** A source that truly changes its rate and changes back within 3 s can air that stretch at the wrong pitch, if the delay has room. Its packets are those of a queue.
