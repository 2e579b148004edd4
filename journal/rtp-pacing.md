# Pacing RTP, and dropping what is late

## The problem

The SDP calls each output a wide sender. ST 2110-21 measures that with a bucket that each packet enters, and that
drains 1.1 times as fast as the mean rate. Its level, Cinst, must not pass 16. Release 1.0.0 sent bursts of 16 over 90%
of the period, which is faster than the bucket drains. It also paced from whenever its thread woke, so a receiver that
was paused sent old frames late, and counted nothing.

## The options

One JPEG XS output of 526 packets a frame, at 50 frames a second, went over loopback for 401 frames. Cinst was worked
out from the kernel's stamps of arrival. The three ran side by side on a 32-core virtual machine at a load of about 25.

| sender | a frame's highest Cinst: median | highest | frames over 16 |
| --- | --- | --- | --- |
| bursts of 16 over 90% (2acd2c6) | 25.4 | 49.9 | 401 |
| bursts of 8 over 96% (7c5a591, with `kLongestHold` set to 0) | 16.4 | 43.6 | 226 |
| the same, and it keeps the bucket itself (7c5a591) | 12.6 | 14.8 | 0 |

The guess was that smaller, slower bursts would be enough. They are on a quiet clock, but a thread that wakes half a
millisecond late sends two or three bursts together. So the sender keeps its own copy of the bucket, and catches up only
as fast as that drains. An earlier run of the third had 3 frames over 16, the highest at 17.6: a thread can be stopped
between its look at the clock and its send.

The bucket was not made a hard limit. Raw 1080p50 needs a burst every 36 µs, so a machine whose timers are coarser would
fall behind in every frame, and lose them all. The bucket may hold a packet for an eighth of a period, and after that the
packet goes and is counted. Raw 1080p50 hurried 312 of 1,641,800 packets here, and dropped one frame.

## What is late

A frame is now paced from the instant at which it was due. The receiver was then paused 20 times, for 5 to 50 ms.

| | the latest packet, from the start of its 20 ms period | frames counted as late | as skipped |
| --- | --- | --- | --- |
| 2acd2c6 | 67.1 ms | no such count | 19 |
| 7c5a591 | 21.5 ms | 16 | 20 |

## Sound, in a short stop

Each packet of sound had half a period, like a picture's. But sound leaves all through the period, so any stop of over 10 ms cost some, even where the
frame could still have ended in time. AES67 lets a sender's packets vary by 17 packet times or 17 ms, and recommends a buffer of 20 (clause 7.5, as others summarise it).
A device with a smaller buffer discards a late packet, which is no worse than not getting it. So a packet may now be 17 ms late, and none leaves over half a period after its frame's end.

One receiver with five small outputs was stopped 60 times for each length, at any phase:

| stop, ms | 8 | 9.5 | 10.5 | 12 | 14 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| before: stops that cost a picture | 0 | 2 | 5 | 9 | 15 | 23 |
| and that cost sound | 0 | 1 | 39 | 57 | 60 | 60 |
| after: a picture | 0 | 2 | 5 | 9 | 18 | 27 |
| and sound | 0 | 2 | 5 | 9 | 18 | 27 |

Sound is now lost only with the picture, when a stop covers the instant of playout by 9 ms. A frame that late may not be sent at all.
