# A delay that had passed moved a healthy camera 3 s later

**Found by** the clients' test. Six pictures of a free camera came 130 ms late at both twin gateways. Three seconds later it froze for 164 frames. d6471da has it too.

**Cause.** Four late pictures are a step, for which the lead announced a slip of 7 frames. Nothing could call that off, so the slip came, and the slip back needed its own notice.
Meanwhile [the routers refused the frames](bug-early-frames-froze-twins.md).

**Fix.** While 2 s of notice are left, the lead calls off a slip if the camera is back on its frames, and the slip would take it off them.
A twin that has no news stops sending within 1 s, so the word has a second to reach a router. The same case now repeats 1 frame.

**Tests.** `TwinNumberer.ASlipIsCalledOffIfTheDelayPasses`, and `TwinGateways.ABriefDelayAtBothCostsNothingOnceItHasPassed`, which also kills, pauses or isolates a twin just then.

**Wrong guess.** At first any slip that no longer fitted was called off. The next test swung a camera's delay by 40 ms every 1.2 s, and a jump of 160 ms was then never followed, nor a drift of 900 ppm.
`TwinNumberer.AJumpIsFollowedThough*` shows that.

**Cost.** While a delay wanders, a camera can drift by that much more before it slips.

**Left.** A delay of over a second still brings its slip, and then one back: [the open bug](bug-small-jump-at-twin-gateways.md). Calling off later could leave the twins with two numbers for a picture.

The mend also has a bug of its own, which the last test found. With `delay_ms` at 120, a delay of 150 ms for 0.8 s of each second calls off every slip, and 82% of frames are repeats. Before, none was, and a lone gateway has 22%.
At periods of 1.3 to 1.6 s the mend does better than before. It stays, since its bug took only one passing delay. No further mend was tried. `TwinNumberer.KnownBug*` shows it.
