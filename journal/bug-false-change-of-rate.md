# Loss on one of two legs silenced a sound

**Found by** the clients' test. The legs were 35 ms apart, and the early one lost a tenth of its packets. The late one brought them all, yet the
sound was silent for up to 1.3 s at a time, under an alarm that it sent 44100 samples a second.

**Cause.** Packets wait behind each hole for the other leg, and that wait was counted as part of their way. Three points of such jitter can lie on
the line of another rate. The verdict then stood until the arrivals were steady again. One step in the way, or a backlog that came at twice the pace, did the same on one leg.

**Fix.**

- A sound's rate and clock are read from when each packet really came.
- A locked sound is right until it has kept to another usual rate for a second. By then 44.1 kHz has strayed 80 ms, which is further than two legs may be apart.
  Its timestamps alone judge an odd rate.
- Another rate must fit better than 48 kHz from each slice to the next, and not only at three points.
- A delay never makes a packet early. So a lower rate is withdrawn at the first packet that is ahead of its line, and the frames that waited are then made.
  And a higher rate counts only once the source is ahead of where it was before.

False verdicts of the meter alone, in five simulated hours of each pattern on one leg, and the longest of them. A locked sound had as many as a free one before, and now has none.

| delays | before | free, now |
| --- | --- | --- |
| steps within 50 ms | 367, 2.0 s | 0 |
| stalls of up to 150 ms | 4, 0.3 s | 0 |
| packets held behind holes | 136, 3.6 s | 6, 0.05 s |
| a random walk within 50 ms, of 6 ms a slice | 1,756, 4.7 s | 654, 0.4 s |
| a sine within 50 ms | 3,381, 7.9 s | 3,536, 0.4 s |
| a queue that fills to 50 ms or less, and empties | 1,647, 46 s | 3,224, 0.4 s |

**Wrong guesses.** True arrivals for the rate alone left a free sound with a lost frame and a false `rtp_timing`. Asking the first slice to fit as well
cut the walk's 654 to 194, but a third of real changes to 44.1 kHz in bursts of 1,024 samples then took over 400 ms.

**Test.** `SoundRate.*`, `TwoLeggedSound.LossOnTheEarlyLegIsNoChangeOfRate`, and `LockedSound.AWayThatWandersCostsNoFrame`, which had lost 225 frames in a minute.

**Cost.** A source that is set as locked, and counts on at another rate with unbroken timestamps, airs for a second and not 350 ms. At an odd rate it airs until it is too late or too early.

**Left, with no fix.** A queue that grows by 88 ms a second gives a free 48 kHz sound the very arrivals and timestamps of one at 44.1 kHz. Whatever silences the one within 350 ms
silences the other: `SoundRate.KnownBug*`. `FreeSound.KnownBug*` is the same from the other side. Two frames after a real change, the packets are 3.5 ms late, as any jitter makes them.
To air nothing at the wrong pitch, every free sound would have to wait 350 ms, which is more than the usual delay.
