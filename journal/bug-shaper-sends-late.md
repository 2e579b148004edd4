# The shaper sent frames after their time

**Found by** the test of the media plane. A standby took over on a line that was stated a little below one copy. 215 of 219 frames left late, by up to 146 ms, and none was counted. A drill's judge could not see it.

**Cause.** The sender checked the deadline and told the judge that the frame had left. The shaper then held it for up to 100 ms of bytes, with no deadline.

**Fix.** A batch [waits unsealed](line-queues.md), with its frame's deadline, which is checked as it leaves. A frame is reported when its last batch has left or been dropped.
What is dropped counts in `media_packets_over_limit_total`, and once for each frame in `media_frames_too_late_total`. That includes a frame which lost only parity.

**Tests.** `StatedLines.AFullOneSendsNothingLateAndTheJudgeSeesWhenFramesReallyLeave`: before, 146 of 165 frames left late, and the judge had the time of none right. `SendingOnLimitedLines.*` test the queue alone.
On real processes, 5 of 263 and then 3 of 296 frames left 2 to 4 ms late while the host stalled. The third run passed.

**Cost.** A line that is too thin for a standby still costs frames, since the receiver sees its queue and has the standby shed.
