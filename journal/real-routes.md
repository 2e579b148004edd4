# Spikes, and paths that fail together

## The problem

Every figure for the least delay came from paths with 5 ms of even jitter, each failing on its own. That flatters a design
that leaves out its slow paths and sizes its parity for one failure. Nothing compared it with bonded RIST at short delays either.

## The profile

| | value | source |
| --- | --- | --- |
| a spike's shape | a queue that stops, and then drains in order | Papagiannaki and others, "Analysis of measured single-hop delay from an operational backbone network" (INFOCOM 2002), put the very large delays down to routers that stop serving their queue |
| its size and rate | 30 to 50 ms, every 15 s on each of four paths | Huston's measurements of Starlink (APNIC, 2024, as [The Register](https://www.theregister.com/2024/05/22/starlink_tcp_performance_evaluation/) quotes them) |
| the share on several paths | 0.3 | Markopoulou and others, "Characterization of failures in an IP backbone" (2004): almost 30% of unplanned failures are shared by several links |
| outages | 50 to 300 ms, four a minute | chosen, so that a run of 30 s meets some |
| the drain, and how many paths share | four times as fast; two to all, evenly | chosen |

Only the papers' abstracts were read. The profile is a hard mixture, not a model of one route: it has a satellite's spikes, at random
times where those are periodic, and a backbone's share of common causes.

Trouble is a pure function of the seed and the time, so the emulator's threads share nothing, and every carrier meets the same
spike at the same instant. It is not drawn as events, since the judge suspends part of check 4 for 3 s after any event.

## The comparison

`bench/routes.py` has one judge and one emulator for all three. It builds `5b4627a`'s venue and router into today's `one_camera`.
A frame counts as repeated unless it is whole and intact, in the receiving program, within the delay after its first byte was made.

**The rate** is 100 Mbit/s, the highest of those tried at which librist 0.2.7 kept up with four paths on these machines. With a buffer of 40 ms, for 8 s:

| Mbit/s | 50 | 100 | 150 | 200 | 300 |
| --- | --- | --- | --- | --- | --- |
| frames lost of 400 | 0 | 0 | 2 | 6 | 156 |
| slowest frame, ms | 112 | 118 | 306 | 356 | 2,355 |

**RIST's buffer.** The first guess was the delay less 60 ms, which made most frames late. librist hands a frame's last byte on about 70 ms
after its buffer's time, and up to 8 ms later than that. Frames lost or late, of 400:

| the buffer is the delay less | 68 | 72 | 75 | 78 | 82 | 86 |
| --- | --- | --- | --- | --- | --- | --- |
| at 100 ms | 298 | 65 | 12 | 4 | 8 | 13 |
| at 120 ms | 290 | 66 | 7 | 0 | 0 | 0 |

So it gets the delay less 78 ms, and a little less where there is time to spare. It sends each frame in one burst, which these paths of unlimited
rate do not punish. With a buffer of 12 ms or less librist often crashes, in its receiving thread. The first sweep died of that after two runs, which were
thrown away. The script now counts such crashes and makes the run again. So the carriers did not take turns, as the script has them do: RIST ran
apart, on two machines, and both framelock builds on one of those.

[The plot](earlier-figures.md#repeats-against-delay) has the results. This build was measured at "Name a resend's parts plainly". Three seeds are few:
what is left at long delays on spiky paths is nearly all from seeds 2 and 3. `5b4627a` is better at 80 ms than at 85.

## What it showed of the delay adviser

The test: play 20 s of spikes in the simulator at 85, 120 or 200 ms, read `clean_delay_seconds`, and play the same seed at that delay. Twelve seeds, at
20 Mbit/s, with and without the quickest path. The advice was not clean in 19 of those 72 cases. A show at 85 ms that had just repeated 8 frames was advised 80.

- A frame of which nothing had come by its due time was counted as on time. It is now followed like any late frame.
- At 120 ms the slow paths hide a spike on both quick ones, so the adviser saw no trouble and advised the delay that leaves the slow paths out. Each frame now
  records how long each path took, and if the quick ones were all late or silent the advice is at least the delay that takes every path.
- A frame that several paths lost was counted as on time too. It now counts as needing a resend.

Then the advice was clean in 72 of 72. Following the wholly late frames made it too long after a step of 80 ms on every path (206 ms, where under 180 is
clean), since probes that had seen the step counted it again. So the paths are taken at their best of the last minute, the two margins are no longer added, and the tenth stops at 10 ms.

It is not within 5 ms of the least. With all four paths up it was in 12 cases of 36, and at worst 35 ms over: a frame is reported when its last
packet was taken, which is later than when it had enough. Under shared outages the advice is still not clean in 13 cases of 24 (16 before).
Frames of which nothing ever comes look like those of a camera that has stopped.

## What it showed of the protection

A longer delay can be worse. At 85 ms only the two quickest paths are used, and each carries the whole frame. At 120 or 200 ms a frame is spread over four, with
parity for the loss of one, and a resend does not yet fit. Two of eight seeds of shared outages had no repeat at 85 ms, and 14 and 16 at 200. [less-waiting.md](less-waiting.md) has the mend.
