# Twin gateways dropped every cue for 3 s after a jump in the timestamps

**Found by** the connectors test, with a free inserter whose timestamps jumped by 250 ms. It came with
[the cadence that outlasts a run](bug-cues-off-the-pictures-clock.md), but pictures had the same gap.

**Cause.** Nothing was sent by a cadence that was over 200 ms out, but it was replaced only at 300 ms. In between, the lead waited for a slip's notice.

**Fix.** The second limit is gone. A cadence is replaced as soon as it is of no use.

**Test.** `TwinStream.NoCueIsLostWhenItsTimestampsJumpAhead`.

**Cost.** The twins may judge a jump differently if it is as near to 200 ms as their arrivals are to each other. One cue may then air twice.

**Left.** The lead cannot tell a jump from its own late arrival before its twin has spoken, and a cue cannot wait for that. So a jump of up to
200 ms leaves cues that far out until the slip, 3 s later. A larger jump back loses one cue, if the last was within 2.5 s, since the lead takes
it that the twin heard it sooner. Numbering either afresh would air a cue twice whenever the lead is late.
`TwinStream.KnownBugTheFirstCueAfterAJumpIsSentAtItsInstant` shows both.
