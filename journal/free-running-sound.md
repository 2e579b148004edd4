# Resampling sound so that twin gateways make the same bytes

## The problem

A sound card's 48 kHz is not the show's, so its sound must be resampled. The usual way is a resampler that runs on, with a
loop that nudges its ratio. But twin gateways both send every source, a frame's version is a hash of its bytes, and of two
versions a router keeps one by that hash. Two such loops never agree, so an output would change between two slightly
shifted signals at random frames, with a click at each.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | against it |
| --- | --- |
| Only the first gateway sends resampled sound | Silence while the second notices its death, which breaks the promise of no single point. |
| Round each gateway's measurement to a coarse grid | Their clocks may differ by milliseconds, so they would often round differently. |
| Slip whole samples, announced ahead, as pictures slip frames | At 100 ppm that is five steps of phase a second. |
| Agree on a course, and resample each frame from nothing | A message, 1.5 s of silence at a start, and about 6% more resampling. |

## What was chosen

A **course** gives the lead of the source's timestamps over the show's samples at each second, laid four seconds ahead. Each
gateway lays its own, and of two knots for one second the earlier decided stands. That rule is the same at both, so there is
no leader, and a gateway that restarts falls in with the other. The courses ride in the status that routers already pass
between twins. That failed when one twin heard late, and one now leads: see [twin-gateways-lead](twin-gateways-lead.md).

A frame is then a function of the course and the source's samples. libsamplerate is reset for each frame, and walked to the
fractional start through 56 samples of margin. It was chosen because its ratio is a plain double that can be set
between calls, which is what that walk needs. No other library was measured.

## Numbers

| test | result |
| --- | --- |
| An 18 kHz tone at three fractions and ratios | within 0.00001 of full scale of the true curve |
| Three simulated hours at 80 ± 30 ppm, 30 ms bursts, 2 ms of mean jitter | from 21 µs early to 208 µs late |
| Twins with clocks 2 ms apart, each dead for 3 s in turn | every frame that both made was the same, and none was missing |

Live, through 100 cuts with a router and two gateways killed, on 32 cores with a load of 40 to 90. The figures are the worst
distance from a flash to its beep:

| source | at 50 | at 59.94 |
| --- | --- | --- |
| GStreamer, locked | 0 samples | 1 sample |
| GStreamer, free | 3.0 ms | 3.1 ms |
| ffmpeg, free | 14.9 ms in four runs, and 32 ms in a fifth | 9.5 ms |

Most of ffmpeg's is its picture going to a whole frame. Three of the four runs had a raised priority, and the fifth had not.
In it four flashes were about a frame further out, as they would be if the picture had followed a delay that the sound sat out.

## What went wrong

- The first rule gave up a course as soon as it was 20 ms from the measurement. In the live test, on a machine with a load of
  60 on 32 cores, ffmpeg's sound had gaps, and was up to 131 ms from its flash. A sender that is short of CPU looks, for a
  moment, like one that has paused. A source that is *behind* now has 3 s to catch up, and one that has kept time needs 3 s
  of another rate to be called wrong.
- A 96 kHz source whose timestamps happened to pass through TAI aired for a moment, since locked sound waited for the rate to
  be proved wrong. It now stops at the first measurement that is off.

## A sender that creeps late

The long live test later failed at 50: ffmpeg's beep was up to 31 ms from its flash, and there was one click. The guess above, that the
picture had followed a delay, was wrong. The error grew by 50 samples in each second, so the sound was being steered away.

A trace of `ffmpeg -re` showed why. It looks at its clock every 10 ms, so its quickest packets creep late by about 1.2 ms in each quarter of a
second, and then catch up by 10 ms at once. The meter summed the steps of under 2.5 ms, and left out the rest as jumps. So it saw only the creep: up to
4,000 ppm, for a clock that was true. The course ran off until it was 20 ms out, and was given up. Both frames were of one source, so no output faded.

| option | verdict |
| --- | --- |
| Count jumps up to 20 ms | Not built. A route that changes by 10 ms would then pass for over 1,000 ppm in the first 8 s. |
| Hold the drift to what a crystal can do | Not built. A source at 48,048 is real, and 500 ppm of error is still too much. |
| The line along the quickest packets, alone | Not built. A lasting jump tilts it for half of its 32 s. |
| The lesser of that and the old sum | Chosen. Each is fooled by what the other sees through, and a true drift is in both. |

With teeth of 1.3, 2.5 and 4 s in simulated time, a beep wandered by 20 to 26 ms before, and now by under 5. A course that is given
up also leaves out one frame, so that outputs fade round the jump.

Live, at a load of 70 to 110, both long runs then passed twice. ffmpeg's beep was at worst 9.2 and 6.9 ms from its flash at 50, and 2.9 ms at 59.94.

## Lining up in ffmpeg

ffmpeg starts each RTP stream's time at its first packet, whatever the timestamps say, unless it has RTCP sender reports. So
streams that share an SDP file send them. With them, ffmpeg put a locked camera's beep within one sample of its flash.
