# One operator, within every limit, took every production off air

**Found by** the test of clients.

| how it showed | cause |
| --- | --- |
| 200 salvos of 64 outputs in 2 s cost another production 253 to 3,521 frames. | Each copy of a command, even an answered one, was judged by sorting all recent cuts, once for each output. The desk's trains made up to 128 copies. |
| 4,000 takes behind a queue of 2,900 cost it 600 to 820 frames. | Each poll walked the whole queue for each waiting take. |
| After 480 salvos, each from a new sender, restarted routers never came back. | Each output kept each sender's name, so the state passed the 4 MiB that a message could hold. |

**Fix.** Work and size now have bounds.

- A router keeps only the head of its queue in play: about a hundred takes, or fourteen of the widest salvos. The rest are not judged, and ask for no camera.
  Operators share that room evenly. It was first given in order of arrival, so a flood held up every other operator of its production for seconds.
- A copy costs a lookup, and a train is at most eight takes.
- Warmth is worked out in one pass for all of a command's cameras, over the cuts that have not yet ended. A search for a free frame stops at the take's last.
- An output keeps a hash of each sender. That alone would do for the case that was seen, but a state at every limit is some 27 MB, mostly previews. So a
  message may now hold 32 MiB, and a test holds the limits to that. Lower limits would have taken away what the manual promises.

**Tests.** `InFlight.AFlood*`, `Queues.AreSearchedNoFurtherThanAsked` and `State.AtEveryLimitFitsAMessage`. A simulation has no
processor time, so the frames were counted on real processes. The first and third cases passed in their one run each. The second lost 41 frames in a run that
shared its four cores with three test programs, and none in a run that had them to itself.

Larger floods were then tried, each sent at once on a busy host. With the first fix, 2,400 of the widest takes still cost the other production 65, 2 and 133 frames
in three runs, two of them under a profiler, and 4,800 cancels cost 94. Routers were asking for the cameras of takes that had lapsed, and for each take's apart. The desk
put each cancel in a line for every output. With those mended, one run of each cost none, nor did like floods of previews, bookings and queued takes.

**Cost.** By its limits, at 50 fps a production decides about 5,500 takes a second at most, where 16 KiB a tick had allowed about 10,000. A link may hold 64 MiB for a peer, where it held 8.
